# Saving the floor let a refused force through

**Found by** an independent tester of [that fix](floor-not-saved.md), on real processes.

**How it showed.** A pair was on old folders. Their spare came up with the later writes, and then died. A force that named no store was refused, as documented. Then the second of the pair started, and the same force was accepted onto an old copy, with only a warning of the loss.

**Cause.** The force was refused if the store had reported in the record's epoch. A stuck cell used to keep its epoch, but is now marked again when its floor rises.

| Option | |
|---|---|
| Save no floor while that store is down | Rejected: that is when it is needed |
| Refuse for any store that has sealed since the cell last served | Rejected: a survivor that dies in its plan was in no dry run |
| **Count from the first of the records that mark the cell as stuck** | Built, from the members' events |

**Fix.** `State.StuckSince`. The other readers of a report's epoch only refuse more after a new record, until the stores have reported again.

**Limit.** The members keep 8,192 events. If the first mark is older than that, the count is from the oldest that is kept. `--keeps` does not depend on it.

**Test.** The second part of the trace `force_shown`. Without the fix the force is accepted.

## A restarted leader

A second tester showed, in three runs of three, that a leader which has restarted since that store went down accepts the force, and does not name the store. Who holds what is only in each member's memory: gossip carries commits, but not their holders.
The dry run still counts the entries that are lost, from the saved floor, and the `--keeps` of an earlier dry run is still refused.

Not built: to refuse any force beneath the floor while a store of the record is down and unheard. That is every force after the loss of a pair, once the leader has restarted, so operators would learn to name a store always, which skips the guard. For the spare alone it would be half a cure.

The guard and `StuckSince` have since been [replaced](../force-in-one-plan.md#what-a-leader-need-not-remember) by two that rest on no memory. The test is `TestARestartedLeaderStillRefusesAForcePastAStoreThatHeldMore`.
