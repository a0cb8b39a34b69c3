# A site that left a region kept its ledgers

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** A region gave up site c, and `status` had no finding. All 32 states were still on c's disk as kept ones, and the log had the accounts' ids too. Each restart began their 24 hours afresh.

**Cause.** Stores knew nothing of regions, and `outside_region` counted records, not disks.

**Fix.** Once a copy that its region bans is erased, the store drops its kept state and any unfinished snapshot. When the last has left, it ends the log's segment, and deletes every file so far in place of using it again. Each store reports the cells of which it has any file or logged entry, and a member remembers that for one that is down.

| For the log | Verdict |
|---|---|
| Wait for it to age out | An idle log never ends a segment, and a file that is used again keeps old bytes past its end. |
| Never use a file again, where there are regions | Every segment would be written twice, once as zeros. |
| Purge at every start | Each restart would cost absent copies the log that they catch up from. |
| Keep the set of logged cells in a small file, and purge once | Chosen. The others were only reasoned about. |

States that were set aside, and `lost/`, are reported and not deleted: they may be all that shows what a force lost.

The tester's script now passes. Its variant with the store down waits for the finding to end before it starts the store, and so now waits in vain. The last test below has that case, in which the erasure takes about 30 s.

**Cost.** Only with regions: a listing of two folders four times a second, and one purge for each change, or at the upgrade. A copy that is away just then needs a difference in place of the log.

**Tests.** `TestABannedCellLeavesNoByteOnceItIsNoLongerReported`, the one beside it, and `TestOutsideRegionStandsUntilTheSiteThatLeftHasNoRow`.
