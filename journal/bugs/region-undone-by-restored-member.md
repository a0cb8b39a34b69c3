# One member's old file moved a region back

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** A region gave up site c. One member's machine was then restored from a backup, and won an election. Within 15 s all 32 cells had their home at c, and `status` found nothing outside the region.

**Cause.** A region's sites are only in each member's own file. A leader yielded for an old file only if that lacked stores.

| Option | Verdict |
|---|---|
| Keep the regions' sites in the members' log | Exact, but a new format of the log, which members of the last release could not read in an upgrade. |
| Send a hash of the regions with each revision | Saves elections, but a node of the last release sends none. |
| Doubt the regions whenever any member or store has a later revision | Chosen: both already send it. The others were only reasoned about. |

**Fix.** Rule 4 of `rules/revision.go`. Such a leader yields. If it cannot, it gives a region's cell no copy on another store, plans nothing, and refuses the commands that place cells.

**Cost.** In a cluster with regions, a rollout that reaches another member before the leader costs an election.

**Test.** `TestALeaderOnAnOldFileCopiesNoRegionToASiteThatItHasLeft`.
