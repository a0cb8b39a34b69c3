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

## They level off

In [an hour under pressure](../background-under-pressure.md#an-hour-under-pressure) a store's open files were still rising, at 4,740. That was the pool filling: it may take half of what the limit leaves.

To age stores quickly, two of five ran with `--log-mib 1`, at 600 transfers a second, so that each copy flushed every few seconds. One had a limit of 4,096 files, and the other of 20,000. It was one run.

| Minutes of load | 1 | 2 | 3 | 4 | 5 | 7 | 10 | 12 | 15 |
|---|---|---|---|---|---|---|---|---|---|
| Open, of 4,096 | 1,090 | 942 | 1,143 | 1,065 | 1,067 | 1,091 | 1,176 | 1,107 | 969 |
| Open, of 20,000 | 1,248 | 2,146 | 3,897 | 4,556 | 4,634 | 4,485 | 4,685 | 4,684 | 3,919 |
| The second's segments and tables on disk | 1,062 | 1,924 | 3,761 | 4,664 | 5,036 | 4,785 | 4,697 | 5,553 | 4,885 |

Only segments and tables rose, and they stopped once merges had begun, or at the pool's size. The databases kept three files each, the log at most 125, and no deleted file was open. So nothing was changed.
The lab shared its two cores with a build and other tests for the last five minutes, and 99,811 of its requests failed. When they did was not recorded.
