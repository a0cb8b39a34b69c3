# Cells stayed on a full store though others could take their writes

**Found by** an independent tester of the fixes for full disks, twice, on three sites.

| How it showed | Cause | Fix |
|---|---|---|
| One store refused writes, and another was in its reserve but took them. 128 and 170 cells took none for the whole run | The controller knew only of the reserve, so the other pair looked no better | A beat says whether the store refuses writes. One such store costs a plan more than two in their reserve |
| A store's disk was full and then freed, and another filled. All cells refused for 49 s | A store that is out of disk drops what its homes send. That silence put its paths on a long probation | The silence of a spare that is short of disk is no evidence against its path |

**Cost.** One byte in each beat, which an earlier release skips. A late path to a spare that is short of disk goes unnoticed.

**Tests.** `TestCellsLeaveAStoreThatIsOutOfDiskForOnesInTheirReserve` and `TestAStoreThatWasOutOfDiskTakesOverAsSoonAsItHasRoom`.

**Not changed.** By the code, a store that is on probation for a true fault still relieves no full one until that ends. This was not run.

**The tester's scripts.** The second passes, with a longest gap of 4.2 s. In the first the cells move within 4.2 s, but it still fails: the store in its reserve then fills within 20 s, which leaves no pair. With a fifth of the load it ends before that, and passes, yet the store filled about as fast. What takes that room was not traced.
