# Faults of the disk that were put in the wrong class

A store tells two kinds apart. Damage or a failed read costs one copy. A failed write or sync ends the process.

## A short table stopped the whole store

**Found by** an independent tester of the storage, who cut one table of a spare to half its length. The next compaction met a bare `io.EOF`, which Pebble does not mark as corruption, and it was taken for a failed write.
Errors of compactions, and of the ingest that ends a flush, now pass through `asDamage`, as those of reads did: whatever the system itself has not refused is damage. A view that could not read its mark reported nothing, and now does.
Test: `TestAShortTableCostsOnlyItsCopy`.

## A failed write of a snapshot was only logged

The same tester read this in the code. A store whose snapshots could not be written or synced tried again for ever, at either end. It now exits, as for any write. Lack of room is the exception, since a snapshot can be too large for a disk
that has room for all else. Test: `TestAFailedWriteOfASnapshotStopsTheStoreUnlessRoomIsShort`.

## A read error that had passed still failed a flush

`TestReadErrorsCostNothing` had been given leave for three late failures. Without that it failed 3 runs of 30. There were two causes:

| Cause | Fix | Failed after it |
|---|---|---|
| A compaction reported its failed read after the copy had been seen sound | It reports between flushes, and a flush first tries the failed read again | 2 of 80 |
| Pebble's file cache gives one failed open to all who wait for that table | A view is tried a second time | 0 of 100 |

Standing the copy down at the failed read itself was rejected: the race only gets narrower, and reads whose failure Pebble ignores would cost a failover.
