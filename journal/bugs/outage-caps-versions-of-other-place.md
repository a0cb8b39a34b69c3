# One place's outage used up the other's versions

**Found by** a tester, which was a model, on 068a7675. A bucket that caps the versions of a name gained four a second, and then refused the probe for good. Nothing went cold again.

**Cause.** While any place failed, every store wrote one name to each place, each second.

**Fix.** Only a place that has not taken a probe is probed, under a new name each time. That leaves an empty object for each start of a store, and each failed build. [Proof of history](../proof-of-history.md) has the options and the costs.

**Tests.** `TestNothingIsUploadedWhileAPlaceTakesNoWrites`.
