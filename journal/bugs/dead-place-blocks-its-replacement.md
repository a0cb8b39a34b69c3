# A dead place kept its replacement from being filled

**Found by** a tester, which was a model, on 068a7675. After 90 s the new place had 16 of 76 objects, and `status` forbade the removal that the stores waited for.

**Cause.** Fills and audits stopped while any place was down, and a mark needed them all.

**Fix.** Each place is filled, marked and proven by itself. [Proof of history](../proof-of-history.md) has the options and the costs.

**Tests.** `TestADeadPlaceHoldsBackNoOther`.
