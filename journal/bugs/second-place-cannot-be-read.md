# A place that ignored ranges passed as filled

**Found by** a tester, which was a model, on 068a7675. Its server answered a ranged read with the whole object. Once it was the only place, every cold read failed, with no finding.

**Cause.** Audits read only whole objects, and requests only ranges.

**Fix.** An audit also reads a range of each volume from each place, which is one more call. Such a place is never proven, and `status` says why. Skipping to the offset would have cost up to 16 MiB for each row. [Proof of history](../proof-of-history.md) has the options and the costs.

**Tests.** `TestAPlaceThatServesNoRangesIsNotProven`, and `read-range` in the model.
