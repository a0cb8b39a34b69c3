# A force ignored a state that a store had erased or set aside

**Found by** reading, in [the work on named forces](named-force-ignores-returned-home.md).

**How it showed.** In a lab a cell moves to two other stores, and then loses all three of its copies. The two stores that it had left still have its state, under a `.kept` flag. The controller knew of neither, so its only offer was to reopen the cell empty. The refill would then have replaced those states.

**Cause.** A kept state only saves copying, and one that is set aside is only evidence. Neither is part of a copy, so neither was in any report.

| Option | Outcome |
|---|---|
| Report them as copies | Rejected: every rule that reads a report would have to know that these can lead no plan, and can vanish |
| A store takes its kept state up again when the cell gets stuck | Rejected: it does nothing for one that was set aside, which may have lost a dispute and needs an operator's judgement |
| **Report them apart, refuse the force, and give the operator a command** | Built. To the protocol a revived state is an old disk with a new record, which the model covers |

These were weighed by argument.

**Fix.** Whole beats list the former states of closed cells. A force that names no store is refused if one is later than what it would keep, and no force has given that up. A named force warns of it, and `status` advises it.
`cell revive` audits the state and changes its flag. It refuses if the store's own state is sound and as late, or if the store would drop a later log for it. The state that it replaces is set aside.

**Cost.** A start opens each state that is set aside once, to read its last entry. Reviving takes a restart of the store. A store of 7952cbfe lists none.

**Tests.** `TestAForceLosesNoStateThatAStoreHasErasedAndKept` on real processes, `TestAFormerStateIsKnownAndCanBeRevived` and `TestNoStateIsRevivedThatIsDamagedOrWouldCostALaterLog`.
