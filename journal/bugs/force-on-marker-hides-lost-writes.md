# After a force onto a failed plan's marker, `cell lost` finds nothing

**Found by** an independent tester of [the fix for failed plans](failed-plan-hides-writes.md), on real processes, in four runs of four. That fix's parent has it too.

**How it shows.** Both of a pair return on old disks, at 5/3, while the spare, at 5/4, is frozen. A plan writes its marker, 2097153/4, and fails. The spare is heard, so the cell stops as `below_floor`, and then the spare dies.
The operator forces the cell, and the dry run rightly warns that an entry is lost. The spare returns whole, sets nothing aside, and rejoins. `cell lost` prints "0 writes" and exits with 0. With 3 or 10 lost deposits it exits with 4, lists none, and counts one too few.
With no plan before the spare is heard, every deposit is listed.

**Cause.** A force records the log's real last entry as kept, and `Force.GivesUp` takes every entry that is not later for kept. The marker is later than all of the spare's.

**Fix.** A force records the log's own end as kept, and its next home drops the marker. And no copy takes an entry for kept because its mark is earlier: see [the design](../force-in-one-plan.md). Either would do for this case. The second holds too where the members cannot tell the own end.

**Tests.** `TestAForceOntoAFailedPlansMarkerGivesUpWhatASpareHasBeyondIt`, `TestAPlanOnTwoOldDisksHidesNoWriteThatAForceLoses` and `TestAnEntryIsKeptOnlyIfTheKeptLogHasIt`.
