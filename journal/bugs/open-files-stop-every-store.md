# Every store ran out of open files at once

**Found by** an independent tester of the disks. Under a limit of 4,096, all three stores exited after six minutes of a trickle, and went on exiting.

**Cause.** Every segment stayed open, so each flush of 256 copies added 512 files. The cache of tables alone could take 4,096, and each database had about eight more.

**Fix.** A store shares out its limit at its start, and refuses to start if that does not cover its fixed needs.
- Segments are in a pool (`files.Pool`), which closes those not read lately. A file that is opened again must have the inode that it had.
- A segment that has been merged away keeps its name until its last reader has gone. Keeping it open instead would have left long views unbounded.
- A database shares one descriptor for its folder, and takes no lock of its own, so it has three.

Opening the folder for each sync would save one more, and was rejected: Pebble takes a failure there for a failed write.

**Result.** The script's stores stay at about 1,365 files. They had 5,400 after its five rounds.

**Cost.** A read lock for each read of a segment, and an open when the pool has closed it. The units' limit keeps about 50,000 open.

**Tests.** `TestOpenFilesDoNotGrowWithHistory`, which now sets a small cache, `TestAStateKeepsNoMoreFilesOpenThanAreSetAsideForIt`, `TestAViewReadsSegmentsThatWereClosedAndMergedAway` and `TestAStoreSaysHowManyFilesItNeeds`. The engine's tests that use its common rig now cache only eight files.
