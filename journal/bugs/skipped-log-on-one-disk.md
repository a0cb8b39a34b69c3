# Log that a standby skipped stayed on one live disk

**Found by** the developer of [skipping](../skipping-log.md#what-it-costs), as its cost.

**How it showed.** In the simulator a cell loses a standby that is still filling, and the next one skips 8,400 entries. Thirty seconds later the disks of the home and of the lost standby are gone. Those entries were on no other, though six stores had been idle all that time.

**Cause.** An open cell's spare follows from the base, and so takes the skipped log. But a spare that was away was waited for like any other, for a minute. Its successor then got that log at the pace of bulk copies.

| Option | Outcome |
|---|---|
| Replace the spare at once | Not enough: at the simulator's pace for bulk, it had 4,282 of 8,409 entries after 30 s |
| Send it the log as the standby's is sent | Rejected: up to 4 MiB a cell would queue ahead of other cells' commits |
| **Replace it at once, and let its parcels wait for no pace** | Chosen |
| Skip nothing unless a spare can be had | Rejected: the cell would be closed for as long as all that log takes, which breaks the fourth promise to cover two lost disks of one pair |

**Fix.** While the standby's tail begins above the base, a spare that is down or silent is replaced at once. Parcels from between the base and the marker are urgent. They still travel as bulk, one a cell at a time.
The simulator gave every parcel the pace of a snapshot, and now gives an urgent one up to 0.5 s. No safety rule has changed: in the model any store outside the pair may be the spare at any time.

**Cost.** A spare that returns within the minute may have lost its place.

**Test.** `TestASkippedLogOutlivesTheTwoDisksThatAcknowledgedIt`.

## Still open

With no store up at a third site there is no spare (`TestASkippedLogOutlivesThoseDisksWithNoThirdSiteUp`). The standby itself would have to extend its log downwards.

The storage's second log, which `opMove` builds and `opMoved` puts in place, could carry that with no new format. It was not built.

On three sites the next standby is a holder, which may not skip (`TestACellOnThreeSitesReopensSoonAfterItLosesAFillingStandby`). A log in two runs would cure both: the holder keeps its old run, starts a tail, and fills the gap once the cell is open. That changes the format, the reports and the chain rule, and was not attempted.

An independent tester of the fix found that a plain `hold` also keeps the skipped log on one disk, in two runs of two. `openChore` returns before it names a spare. By the code, so does a home that is draining, evacuated or full. Nothing was tried, and there is no test.
