# When all disks filled, every store exited at each start

**Found by** an independent tester of the known bugs. Three stores on 120 MiB each exited up to 107 times in 40 s, and none of 256 cells answered a read. An independent tester of strain found that a merge could do the same to a disk with twice its reserve free.

**Cause.** The reserve steered placement, but not admission. Only snapshots looked for room, and any other write that met ENOSPC ended the store. Balanced cells fill equal disks together.

**Fix.** A store gives up one thing after another, so that its log never finds the disk full. `state/room.go` has the order.
- Beneath half the reserve, its homes refuse writes, incoming transfers and timers. As a standby it says so in its acks, and the home refuses for it. Refusing entries there instead would stop the cell's reads and moves too.
- A flush, compaction, merge or index first claims its room, and otherwise waits. If it meets ENOSPC anyway, in a file on which nothing relies yet, it waits too. A failure where a restart could find the result still ends the store.
- A flush that waits also closes the store to writes, which bounds its memory and covers quotas that `statfs` does not show.
- Free inodes are measured against a reserve of their own.
- The log has the disk measured after each 32nd of the reserve that it writes, and not only four times a second.

**Result.** In the script no store exits, all 256 cells answer reads, and writes resume 4 s after the disks grow. None of 4,719 deposits is lost. It also passes with all stores killed and started while they are full, and with inodes running out in place of bytes. In the merge's script the store no longer exits.

**Cost.** One byte in each ack, reply and home's report. The last half of the reserve, at most 1 GiB, takes no writes. Beside an older home, a full standby is still written to.

**Limits.** The backup's cuts, and reads that must pass through the log, still add a little to it. A state that cannot be flushed gives no snapshot, so `verify` and new snapshots of the backup fail until there is room.

**Tests.** `TestAFullDiskDoesNotEndTheStore`, `TestAMergeWaitsForRoom`, `TestAFlushLeavesTheLastRoomToTheLog`, `TestACellOnlyReadsWhileEitherOfItsDisksIsFull` and `TestALackOfInodesCountsAsALackOfRoom`. The merge's test, and one case of `TestOnlyAPointOfTheSourcesOwnHistoryGetsADifference`, flushed on a disk with no room at all. They now leave it its reserve.

## The fix left a full store its cells

**Found by** an independent tester of 0a21bf2f, with one busy store full and four that had room. Under a plain hold, 103 cells took no write for the whole run. With another site killed, 124 were still closed after 93 s.

**Cause.** Only the store's exit had ever failed its cells over. Once it stayed up they left by planned moves, which wait 10 s, are paced, and stop for any hold. The first script filled all disks, so it could not show that.

**Fix.** A refusal for lack of disk is a fault of the pair, `store_full`. The cell fails over if the best plan is sound and has fewer stores that are into their reserve, so nothing moves when all are. Every plan also prefers a store with room and no copy to one of those.

**Result.** The longest gap is 4.2 s in both cases, in one run each. The release had 3.6 and 4.2 s. `TestCellsFailOverFromStoresThatAreOutOfDisk` covers both.

**Limits.** The controller cannot tell a store that is just into its reserve from one that refuses writes, so no cell fails over to the first. `status` can still call a full store `store_remote`, since it drops its spares' log.

## The fix counted a merge twice

**Found by** the same tester. With over 60 MiB free and a reserve of 33, a store refused writes for about a second in the middle of a merge.

**Cause.** A merge kept its whole claim while what it had written had also left the free space. A flush then seemed not to fit.

**Fix.** Flushes and compactions no longer count the claims of merges, indexes and repairs. Those measure the disk between their steps, and give up once it is into its reserve. Shrinking each claim as it is written would have needed a count from every writer. The cost is one measurement for each 256 KiB merged. `TestAMergeUnderWayGivesItsRoomToAFlush` covers both halves.

A store whose flush waits, as under a quota, also told the controller that it had room, and so kept its cells. It now reports none, which `TestAFullDiskDoesNotEndTheStore` checks.

**Limits.** Flushes and compactions still keep their whole claims while they write, and a compaction claims the cell's whole hot state. So a flush can wait with that much free, and if that lasts the store's cells fail over.

## The log's own write

**Cause.** The reserve holds only against the store itself. When another program took the last room, a write to the log, a marker, a manifest or a list of lost writes met ENOSPC, and that ended the store.

**Fix.** Those writes go through a file system that repeats them, from where they stopped, until they fit. The first one frees a ballast of up to 16 MiB, so that what is under way ends and the reads behind it are answered. Callers' writes are refused until 2 s after the last refusal by the disk. A sync is never repeated, since the kernel may have dropped its pages.

**A false alarm.** An independent tester filled two disks six times under this fix with no exit, where the product had three. It was still held back once, because its own test hung at step 27. The fault was the test's: it stops the log collector, which is what measures the disk again, and then waited for a new measurement. Step 27 is the one that fills the disk during a start, whose measurement then stood for ever. The hang hid a second one: a write was repeated with no pause whenever the ballast's removal succeeded, which on the tests' file system it does with no such file. Only the first repeat is now immediate. And a third: Pebble's unused log also ends in `.log`, so a state that was to be deleted waited for room to close, and kept the room that it would have freed.

**Cost.** Up to 16 MiB of each disk, a rename for each prepared file of the log, and one indirect call for each write to it.

**Limits.** A file system that reports a lack of room only at the sync, as NFS can, still ends the store. So does a SIGTERM while a write waits, with no handover.

**Tests.** `TestALogThatMeetsAFullDiskDoesNotEndTheStore`, `TestADiskThatFillsAtAnyStepEndsNoStoreAndLosesNothing` and `TestTheBallastLetsWritesUnderWayEndOnAFullDisk`.

## A lead that did not repeat

A store with 2.6% free, just above half its reserve, was once seen to refuse writes for 45 s. Two disks of 1,900 MiB were held at that level for 45 s under a hot cell. 84 of about 7,500 probes were refused, and no cell went over 4.2 s without a write.
Left alone at 2.7 and 2.9%, both fell to 2.3% within seconds, and then refused as they should. A flush whose claim does not fit, as described above, remains a possible cause on a disk of a few GB.

## Writes stayed refused after room returned

**Found by** a tester who ran `verify` on full disks with syncs of 10 ms. All cells refused writes for 49 s after the room was back. It may be the lead above.

**Cause.** The store refused writes until every flush that had not fitted was done, and those counted as flushes that can wait, with a rest after each.

| Option | Verdict |
|---|---|
| Make those flushes urgent | By arithmetic, 256 of them on two flushers still take 13 s at that speed, and two minutes with syncs of 100 ms |
| Go by the disk's free space alone | A quota does not show there, and the buffers would grow without end |
| **Try the largest first, and let its success stand for all that are smaller** | Built. The others are flushed at the usual pace, and one that fails again closes the store again |

**Test.** `TestWritesResumeWithTheFirstFlushesAfterRoomReturns`.

## A lack of room at a sync

This stays open, as `TestALackOfRoomThatShowsOnlyAtASyncDoesNotEndTheStore` shows. After a failed sync the kernel may have dropped any page, and a second one can pass all the same.
The log could write its batch again. But the same error can meet the sync of a folder after a rename, or of Pebble's manifest, and neither can be done again in place. A start checks all of those, so the exit is the safe way. Nothing was built.
