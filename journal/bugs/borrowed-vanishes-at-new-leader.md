# A new leader hid `history_borrowed`

**Found by** a tester, which was a model, on 068a7675. For 0.4 s after an election, `status` had every store up and no such finding. A script removed the only copy of the restored history.

**Cause.** A member sees stores alive before it has their reports, and no report counted as nothing borrowed.

**Fix.** The finding stays until every live store has reported, and each cell has a whole copy of its pair among those. [Proof of history](../proof-of-history.md) has the options and the costs.

**Tests.** `TestARestoredArchiveStaysUntilTheStoresSayThatItCanGo`, and `archive-awaits-word` in the model.
