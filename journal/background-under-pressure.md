# A store under lasting pressure

One store of five ran for 25 ms in each 100, with `--log-mib 16` and a `GOMEMLIMIT` of 256 MiB. The program was 6b007398, on two cores, with a backup. It was one run, planned for 35 minutes, with no other fault, so it says nothing of refills or of states set aside.

```sh
scripts/ageing pressure --dir DIR --users 20000 --entries 20000 --rate 1200 --workload transfers --http2 --probe-every 20s --seconds 2100 --every 60
```

The log stayed at twice its limit, which was where `LogOverrun` ended the flushers' rests. Files were still growing after 22 minutes.

```
300 s: under pressure 77%, log up to 32 MiB, memory 174 MiB, 529 goroutines, 2115 of 3527 files open, folder 73 MiB, oldest flush 117 s, newest cut 311 2.5 s old
600 s: under pressure 86%, log up to 32 MiB, memory 203 MiB, 531 goroutines, 2615 of 4598 files open, folder 122 MiB, oldest flush 114 s, newest cut 613 2.5 s old
900 s: under pressure 95%, log up to 32 MiB, memory 190 MiB, 532 goroutines, 2837 of 5545 files open, folder 172 MiB, oldest flush 114 s, newest cut 910 2.5 s old
1200 s: under pressure 85%, log up to 32 MiB, memory 187 MiB, 529 goroutines, 3548 of 6857 files open, folder 217 MiB, oldest flush 115 s, newest cut 1207 2.3 s old
1500 s: under pressure 77%, log up to 32 MiB, memory 200 MiB, 531 goroutines, 3800 of 7455 files open, folder 263 MiB, oldest flush 115 s, newest cut 1505 2.3 s old
1800 s: under pressure 80%, log up to 33 MiB, memory 210 MiB, 529 goroutines, 4283 of 8691 files open, folder 308 MiB, oldest flush 116 s, newest cut 1805 1.7 s old
2100 s: under pressure 68%, log up to 32 MiB, memory 205 MiB, 530 goroutines, 4138 of 8874 files open, folder 347 MiB, oldest flush 114 s, newest cut 2101 2.2 s old
check passed; 2682036 answered, 0 failed_at_survivors, 0 dropped, 16802 late, outages, s: [] worst second's p99: reads 0 ms writes 1397 ms
```

## The log keeps to its limit

**Cause.** A copy was asked to flush only once its entries were due, and flushes gave way to callers until the log was a quarter, and at least 16 MiB, over its limit.

**Fix.** Both points are earlier. A copy is asked once its entries are in the last quarter of the log, and flushes stop giving way at a 32nd over the limit. Moving only the second would have had all copies flush at once.

**Result.** With the same command for 240 s, on four cores, the store was under pressure for about 60% of the time. The log never passed 16 MiB, the oldest flush was 45 to 55 s old, and no request failed. In `TestTheLogKeepsToItsLimitUnderLastingPressure` the peak fell from 288% to 106%.

**Cost.** A store whose log is bounded by size, and not by age, flushes more often: by argument, up to a third more at the default limit. That test's flushes rose from 36 to 94. A cell that cannot trim can still take the log to half over its limit before its entries are moved.

With `--log-mib 1`, and 6,000 transfers a second on three overloaded cores, flushes cannot keep up even with no rests. The log was then 6 to 16 MiB where it had been 11 to 22, and 220,000 and 227,000 requests were answered, against 267,000 in one run without the fix.

## What gives way to callers

A store that sheds requests multiplies rests by 8, and by no more. So each kind of work has a deadline or a least pace.

| Work | Under pressure that never ends | Test |
|---|---|---|
| A flush that was asked for | Waits a minute at most | `TestEveryCopyIsFlushedUnderPressure` |
| A flush by age | Is asked for every 5 minutes | `TestABusyStoreFlushesHalfAsOften` |
| Trimming the log | No flush waits once it is over its limit | `TestTheLogKeepsToItsLimitUnderLastingPressure` |
| Merges and indexes | An eighth of their pace | `TestMergesGiveWayToCallersAndStillEnd`, for merges; indexes share their pause |
| The audit of states | 256 KiB of rows each 0.8 s | `TestDamageIsFoundUnderLastingPressure` |
| Loading a standby's hot state | A 64th of the machine | `TestAStandbyLoadsItsStateUnderLastingPressure` |
| Refills | 1 MiB/s, or 4 for a cell with one copy | `TestEitherEndSlowsCopyingWhileItIsBusy`, `TestUrgentCopyKeepsItsShareOfABusyStore` |
| Old log for a spare | 256 KiB/s from each store | `TestReturningSpareIsFedSlowlyWhileEitherStoreIsBusy` |
| The backup's log | Three rounds for each bundle | `TestTheBackupReadsALogWhileItsWorkerIsBusy` |
| The backup's snapshots | Rests 8 times as long | `TestSnapshotsGiveWayToCallersAndStillEnd` |
| `verify` | An eighth of its share | `TestThePacerTakesAWaitForRestUnlessTheStoreIsBusy` |
| Credits | Postponed for 2.5 s at most, and let into a full cell | `TestPostponement`, `TestACellThatCallersKeepFullStillTakesTransfers` |
| Timers | At least 32 in each pulse | `TestThousandsOfTimersThatFallDueTogetherAreOnTime`, which has no pressure |

Compactions, and the checks of hot tables and of the log, do not give way. The tests of audits and of loading were added with this list, and passed at once.

## An hour under pressure

Five sites of 3211a523 and their generator shared two cores with other work for 62 minutes, at 3,900 requests/s for 100,000 users. A backup ran, and every ten minutes a site was cut off for 15 s. The generator was late with 62% of its attempts. These are one store's figures.

| Minute | 10 | 18 | 27 | 36 | 45 | 54 | 62 |
|---|---|---|---|---|---|---|---|
| Memory, MiB | 356 | 388 | 415 | 412 | 414 | 432 | 425 |
| Log, MiB | 67 | 61 | 71 | 63 | 76 | 71 | 61 |
| Open files | 2,325 | 2,758 | 3,299 | 3,923 | 4,351 | 4,622 | 4,740 |
| Disk, MiB | 202 | 274 | 343 | 408 | 481 | 540 | 607 |
| The backup's age, s | 2 | 2 | 2 | 2 | 3 | 2 | 2 |

Memory, log and the backup stayed level, and the disk grew with the history. **Open files were still rising,** ever more slowly, so this run does not show their bound. [A later one](bugs/open-files-stop-every-store.md#they-level-off) does. We did not count the states set aside.
The check passed on 16.9 million attempts, `verify --all` said `sound`, and no cell went over 10.3 s without a write.
