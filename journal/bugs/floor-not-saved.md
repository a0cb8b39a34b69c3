# A cell that had stopped below its floor reopened after the next power cut

**Found by** an independent tester of the fixes to failovers, on real processes. An earlier tester had suspected it from the code.

**How it showed.** Everything stopped, and two of three stores returned on copies made seconds before. The third knew better, so 85 cells stopped as `below_floor`. Everything was then killed again, and the third store started 15 s after the rest. All 85 reopened without ten acknowledged deposits, and the one copy that had them was replaced.

**Cause.** [The floor](two-old-disks.md) was in the members' memory alone. The record that marked the cell as stuck took a base only from a home's report, and no home had run.

## Options

| Option | |
|---|---|
| Save the floor in every record that seals a cell | Not taken: it would move the base in each ordinary failover, for the sake of a rare case |
| Save it in the record that marks the cell as stuck | Not enough: a cell can be stuck before the store that knows has started |
| **That, and mark it again if the floor has risen** | Kept. It waits until both of the pair have sealed, or a pair that commits out of the members' reach would cost an epoch each 2 s |

**Fix.** `rules.Stuck`. A force already saved the floor, and both now use `rules.OnFloor`. No rule of the model changes: it lets a sealed record's base be the last commit.

**Limit.** A base cannot rise while the pair's standby is still filling, since its tail must start where the pair before it can reach. Such a cell's floor is still only what running nodes know, as the first promise says.

**Cost.** At most one more record for a stuck cell, each time that a store brings news of it.

**Test.** `TestACellBelowItsFloorStaysClosedThroughAnotherPowerCut`. Without the fix both its cases lose a write. The first used to pass either way: the members started again in the same instant, and heard the spare's last beats. On the tester's cluster, none of the 85 reopens now.
