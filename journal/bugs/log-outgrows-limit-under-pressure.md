# A busy store's log grew without bound

**Found by** a reader of the code, and shown by an independent tester of strain. Under a CPU quota, a log limited to 16 MiB reached 128 in 4.5 minutes, and 106 of 153 copies had no flush.

**Cause.** Under pressure a flusher rested up to 10 s after each flush, and then took the highest cell that wanted one. High cells came round again before low ones had a turn, and one unflushed copy keeps the whole log.

**Fix.** Flushes go in the order of asking. None waits over a minute for rests, and none waits at all while the log is a quarter, and at least 16 MiB, over its limit. Order alone would not do: 256 rests of 10 s on two flushers take 21 minutes.

**Result.** In three runs of the script on a loaded machine, the log peaked at 27 to 38 MiB and ended at 17 to 33. Without the fix it ended at 93, and was still growing. So under pressure it can pass its limit by somewhat more than that quarter or 16 MiB.

**Cost.** A busy store does the flushes that it used to leave out. In one of the three runs, 2,575 of 473,611 requests failed. None did in the other two, or in the one without the fix. Whether a burst of flushes or the machine's other load caused that is not known. If it was the burst, spread the overdue flushes over their minute.

**Tests.** `TestEveryCopyIsFlushedUnderPressure` and `TestNoFlushWaitsWhileTheLogIsOverItsLimit`.

## It came back

On two cores of its own, the script fails again. The log ended at 74, 58 and 62 MiB on 3211a523, and at 71 and 68 on c54cf3dc, where a third run's rig failed. In each, 73 to 102 copies had no flush for 2.5 minutes.
On shared cores it passed once on the first, and ended at 72 and 88 on the second. 
On f051a8c8 it passed twice, with a peak of 23 MiB. The failing runs had a store that got far less than its quota, and took 4 s to give its metrics. Four busy loops beside the lab brought that about: the store got 4% of a core, and its log reached 55 MiB in a straight line.

**Cause.** We had guessed at the flushers' rests, but stack dumps showed none once the log was over its limit. The work that shortens the log is a chain of system calls and locks. After each, its goroutine queued behind about 25 others. So two flushers finished a flush in about 2 s between them, with 15% of the store's CPU, and a round of 153 took minutes. Appends come in batches, and kept their pace. Nothing tied the one to the other. Slow syncs have the same effect.

There were three such chains, and each showed only once the last was mended. These are single runs of 3.5 to 5 minutes on a loaded machine, with a limit of 16 MiB.

| Change | Busy loops | Peak, MiB | What the log waited for |
|---|---|---|---|
| None | 4 | 55, rising | Flushes |
| More flushers, and appends that wait | 4 | 50; 26 | Not traced |
| The same | 8 | 55 | The sync before a drop, behind a queue of records |
| A queue that follows the limit | 8 | 106 | Moves, one at a time, with two or three syncs each |
| 16 moves at once | 8 | 31 | |

The tester's own script, on two cores of a crowded machine, then left the store as starved as in the failing runs. Its log peaked at 33 MiB and ended at 30, and no request failed.

**Fix.** The log has a slack of a quarter of its limit, and at least 16 MiB.
- Once flushes that wait for a flusher keep half of it in use, up to 16 run at once.
- Records that wait for the disk may take a quarter of the slack. At the default limit that is 64 MiB, as before.
- Moves run 16 at once, and share their syncs.

**Rejected.** Holding appends by the log's size alone would let one open cell, or one hung flush, stop the store. Dropping only the spares' entries would not bound a store whose cells cannot leave it. More flushers alone left the test's log at 34 MiB, for a bound of 23. Waiting alone held the bound, but appends waited 37 s where more flushers need no wait.

**Cost.** One atomic load for each append, and a sum over the log's segments at each sync. With a limit beneath the default, a stalled disk holds up the store's loops sooner: after 4 MiB at the least. Moves need 4 MiB more room. In three of the five runs with a fix, 314 to 754 of 620,000 to 790,000 requests failed. None did in the last, or in the run with no fix. Earlier runs with no fix had from 0 to 5,417.

**What the bound leaves out.** The log still grows during the last flushes of a round, and while cells that cannot trim are moved. Their own entries count twice until the old ones are dropped. A flush that hangs keeps the log.

**Tests.** `TestTheLogKeepsToItsSlackThoughFlushesAreSlow` fails without the further flushers. `TestRecordsThatWaitForASlowDiskKeepWithinTheLogsSlack` and `TestCellsThatCannotTrimShareTheSyncsOfTheirMoves` fail without theirs. `TestFlushesThatHangHoldUpNoAppend` is the opposite.

## Appends that waited

The runs above also had appends wait for late flushes, which bounded the log at any speed. Two independent testers then slowed every store's syncs alike. The wait was in the store's worker, for seconds at a time, so sound stores were taken for stalled or cut off, and failed over to others that were just as slow.

| Syncs, load and limit | Before | With the wait | Without it (kept) |
|---|---|---|---|
| 100 ms, 1,500 transfers a second, 32 MiB | 3,665 failed attempts, no failover; the log at 61 MiB and rising | 31,223 and 44,640 failed; 43 and 171 cells failed over | None failed, no failover |
| 150 ms, 3 MB a second, 192 MiB | A gap of 4.6 s in a cell's writes; the log past 420 MiB | 10.6 s | 4.0 s |

Each figure is one run. An outage of sound stores is worse than a long log, which ends at the [reserve of a full disk](full-disks.md), so the wait was taken out.

The first tester's script was run once more with the wait, and once without. Both runs ended after about three minutes with no verdict, as the starved store did not give its metrics in 10 s. Until then its log had peaked at 29 and 28 MiB.

## Refusing new writes

A full disk already has homes refuse writes, by a flag in the standby's answers. A store now does the same once flushes that wait for a flusher keep the whole slack in use ([later](#refusing-too-soon), twice the limit). No worker waits, and the wire is unchanged.

| Question | Choice |
|---|---|
| Should its cells fail over at once, as from a full disk? | No. Where all disks are alike, stores cross the line at different moments, and would pass their cells round |
| Should they stay for ever? | No. Flushes that hang would then close cells beside sound stores. After 15 s on end the disk counts as having no room, which leaves half of the 30 s for the failover |
| Should the controller hear of it before that? | Yes, as a store that takes no more copies. More would only lengthen its round of flushes |

These were weighed by argument.

**Cost.** Callers get 503 where the log used to grow. The first refusal can last a whole round of flushes, since every copy then keeps the oldest segment. `status` and the alert say "short of disk", and only the store's log says "too slow".

**Tests.** `TestTheLogKeepsToItsSlackThoughAllFlushersAreTooSlow` was an expected failure. Its writer now heeds the refusal, as a home does, and its bound is unchanged. The tests with quicker or hung flushes now also demand that nothing is refused. `TestADiskThatStaysOutrunCountsAsExhaustedUntilItCatchesUp` has the 15 s.

### On real processes

Five stores with a limit of 16 MiB took 2,400 transfers a second for two minutes, with every sync slowed alike. These are single runs, and none lost a write.

| Syncs | Spares' entries are dropped | Peak of one log, MiB | Refusals | Failovers for `link_cut` |
|---|---|---|---|---|
| 100 ms | At the refusal | 33 | None | 0 |
| 170 ms | At the refusal | 33 | For about 25 s, and 10 to 27% still failed at the end | 241 |
| 170 ms | Only after the 15 s (kept) | 33 | For about 25 s, and then 0.5% failed at most | 102 |

The last row's failovers are not explained. The likely cause is the spares' catching up, in a log that is itself near its greatest rate: it changes files 64 times within its limit, with syncs for each.
That also makes a limit of 1 MiB useless on such a disk. With syncs of 150 ms, 5,000 transfers a second were offered and none was served, though no store refused for its log.
b12e7723 serves next to none there either: 1,387 attempts of 297,503.

## Refusing too soon

An independent tester ran the same load on b12e7723, with syncs of 170 ms, and it refused nothing. Its log rose to a little over the slack, and fell again when the round of flushes ended. So the refusal had stopped a cluster that was keeping up.
On such a disk a round takes about 20 s, mostly in syncs. A limit that holds the advised minute of writes has a slack of 15 s to 32 s, and the further flushers begin only halfway through that.

| Limit, MiB | Writes are refused at | Peak, MiB | Attempts refused for the disk | Longest gap in a cell's writes, s |
|---|---|---|---|---|
| 16 | Never (b12e7723) | 36 | 0 | 5.8 |
| 16 | The slack, or twice the limit: they are the same | 33 | 171,358 | 32 |
| 32, a minute of writes | The slack | 49 | 84,509 | 21 |
| 32 | Twice the limit (kept) | 51 | 0 | 14, early on, beside a third lab |

These are single runs on a crowded machine, with probes 5 s apart and the log measured every 10 s. `check` passed in each, and no cell failed over.

**Fix.** Writes are refused at twice the limit, and at least 16 MiB over it. That gives a round the whole minute. More flushers begin where they did, so a disk that keeps up has no longer a log than before.

**Rejected,** by argument. A grace of some seconds would still refuse where the log settles above the slack. A higher floor would cure the second row, but leave a small limit with no meaning.

**Cost.** At the default limit, a slow disk's log can take 2 GiB and not 1.25.

**Test.** `TestARoundOfFlushesThatOutlastsTheSlackRefusesNoWrite` had writes refused for 8 s before.
