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
