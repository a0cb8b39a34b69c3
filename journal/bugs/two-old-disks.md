# Two old disks of a pair lost writes that others knew of

**Found** in a review of the documented limits. With both of a pair back on old copies of their folders, the cell reopened without its latest writes. Its spare, which had them, then
discarded its copy as diverged.

**Cause.** Two restarted members were held only to the pair's marker, which may be weeks old. The record's base, the commit position that members had heard, and every other copy were ignored.

## The fix

The later log must also reach the **floor**: the record's base, and the highest position that a home has called committed or any copy has applied under this pair. A pair below it stays closed
as `below_floor`, and the reason names a store that has every entry known to be committed. A force then keeps those.

A copy's applied position falls back at a restart, so after a power loss the spare may hold acknowledged entries that nobody knows to be committed. So if a third copy's log is later
than both of the pair's, it is the log source. With sound disks that only commits writes whose outcome was unknown. The plan waits up to a second for the spare's report.

| Option | Verdict |
|---|---|
| Reopen on the spare whenever it reaches the floor | No. Both disks are then known to be wrong, the spare follows by up to 90 ms, and the right disks may only be unmounted. Opening would lose those writes with no trace |
| Stop whenever the spare's log is later | No. A home sends entries before its own sync, so a plain power loss would need an operator |
| Wait for a dead spare | No. A restart of a pair would then need a third site |

The first model took the floor to be all that anyone had applied. That made `both-report` and `greater-last` look unnecessary, and their searches ran for ten minutes without a violation. The controller
may have heard nothing, so the model now gives it only the base, except under `old-both`.

A fresh simulator seed later showed a spare with only a tail, which began above both old logs. It had applied nothing, so it raised no floor, and no copy reached it. But a tail starts at a committed entry, so that now counts too
(`TestTheStartOfASparesTailIsPartOfTheFloor`).

**Cost.** A pair that restarts while its spare is away reopens a second later. No format changed.

**Tests.** `TestOldPairs` in the simulator, the trace `floor`, and the model's rules `reach-floor` and `later-copy`.

**Not covered.** Writes that neither the members nor any running store knows of. What a member has heard is in the record only if the cell was `serving` when its pair was lost.
