# Log that a standby skipped stayed on one live disk

**Found by** the developer of [skipping](../skipping-log.md#what-it-costs), as its cost.

**How it showed.** In the simulator a cell loses a standby that is still filling, and the next one skips 8,400 entries. Thirty seconds later the disks of the home and of the lost standby are gone. Those entries were on no other, though six stores had been idle all that time.

**Cause.** An open cell's spare follows from the base, and so takes the skipped log. But a spare that was away was waited for like any other, for a minute. Its successor then got that log at the pace of bulk copies.

| Option | Outcome |
|---|---|
| Replace the spare at once | Not enough: at the simulator's pace for bulk, it had 4,282 of 8,409 entries after 30 s |
| Send it the log as the standby's is sent | Rejected: up to 4 MiB a cell would queue ahead of other cells' commits |
| Replace it at once, and let its parcels wait for no pace | Chosen at first |
| Skip nothing unless a spare can be had | Rejected: the cell would be closed for as long as all that log takes, which breaks the fourth promise to cover two lost disks of one pair |

**First fix,** since replaced. While the standby's tail begins above the base, a spare that is down or silent is replaced at once. Parcels from between the base and the marker are urgent. They still travel as bulk, one a cell at a time.
The simulator gave every parcel the pace of a snapshot, and now gives an urgent one up to 0.5 s. No safety rule has changed: in the model any store outside the pair may be the spare at any time.

**Cost.** A spare that returns within the minute may have lost its place.

**Test.** `TestASkippedLogOutlivesTheTwoDisksThatAcknowledgedIt`.

## The standby takes it

That fix needed a spare. With no store up at a third site there is none. An independent tester of the fix found that a plain `hold` allows none either, in two runs of two. Nor does a home that is draining, evacuated or full.

| Option | Outcome |
|---|---|
| Name a spare in spite of a hold | Rejected: it breaks the hold's word, and leaves the case of two sites |
| Build a second log upwards from the base, and put it in place | Rejected by argument: it writes the whole tail again, and is worth nothing until it is finished |
| **The standby extends its log downwards** | Built. It needs no third store, and no decision of the controller's. The first fix is deleted |

**Fix.** An open cell's standby says in each answer what lies between its log and the base, or its state if that is later. The home sends the top of that, in parcels of 8 to 256 KiB that wait for no pace.
The log stays in one piece, so reports and the rules for log sources are as they were. In the model it is one more step of `-skip`. A standby whose old state is reached in this way is complete with no snapshot.

- **The format is unchanged.** The entries are written as an `opMove`, which now also extends a log whose start it leads up to. 7952cbfe ignores it, and sees the tail as it was.
- **Recovery replays in order,** and finds such entries only if it has met the log above them. So they keep that log's oldest segment, and none is taken during a move.
- **The parcel that reaches the state** is taken only once that is flushed. A crash could otherwise leave a gap in a standby that had passed for complete.
- **A home that cannot read the old log** goes on. It may be the only complete copy.

**Cost.** The skipped log crosses the link once, beside the snapshot. Each answer of a follower is two bytes longer, and each `Append` one. A standby of 7952cbfe asks for nothing, and nor does one whose disk is full.
The log is on one live disk for as long as it takes to send, as it would be if the cell stayed closed meanwhile.

**Tests.** `TestASkippedLogOutlivesThoseDisksWithNoThirdSiteUp`, `TestASkippedLogOutlivesThoseDisksUnderAHold` and `TestPrependedEntriesOutliveMovesAndRestarts`.
The test of passing a tail down now loses these parcels, or it would have no gap to cross.

## Going back lost it

An independent tester of that fix made a standby complete by such log. Once the cell served, the standby was killed and started on 7952cbfe, and the home's disk was emptied. The cell was stuck, with 32,627 entries out of reach.

That the release ignores those entries had been taken for harmless. It is so only while the cell is open, and its holders keep their copies.
Now neither of the pair counts as ready until its state is flushed through all that it has prepended, which it asks for at once. The cost is one flush before `serving`, while the cell takes writes.

The tests are `TestACellServesOnlyOnceItsStandbyHasFlushedTheLogThatItSkipped` and `TestPrependedEntriesAreNeededUntilTheyAreFlushed`.

## What deleting the first fix cost

Its early spare was also a next standby that was up to date. Without one, a further failover within the minute may take a holder that is up to 16,384 entries behind.
`small-limits` showed that, as it shrank a sender's window but not that bound, and so took over 30 s for 12,000 entries. It now shrinks both.
