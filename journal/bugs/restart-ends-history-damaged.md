# A restart ended `history_damaged`

**Found by** a tester, which was a model, on 068a7675. The object was still lost. A reviewer, also a model, saw that a routine audit was skipped as well if its cell was closed at that moment.

**Cause.** The damaged volumes and the time of the last audits were only in memory.

**Fix.** Both are noted in the places, and each new home reads them. [Proof of history](../proof-of-history.md) has the options and the costs.

**Tests.** `TestDamageOutlastsTheStoreThatFoundIt`, `TestATurnThatPassesWhileACellIsClosedIsMadeUp`, and `note-loss` in the model.
