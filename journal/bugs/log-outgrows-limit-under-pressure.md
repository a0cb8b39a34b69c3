# A busy store's log grew without bound

**Found by** a reader of the code, and shown by an independent tester of strain. Under a CPU quota, a log limited to 16 MiB reached 128 in 4.5 minutes, and 106 of 153 copies had no flush.

**Cause.** Under pressure a flusher rested up to 10 s after each flush, and then took the highest cell that wanted one. High cells came round again before low ones had a turn, and one unflushed copy keeps the whole log.

**Fix.** Flushes go in the order of asking. None waits over a minute for rests, and none waits at all while the log is a quarter, and at least 16 MiB, over its limit. Order alone would not do: 256 rests of 10 s on two flushers take 21 minutes.

**Result.** In three runs of the script on a loaded machine, the log peaked at 27 to 38 MiB and ended at 17 to 33. Without the fix it ended at 93, and was still growing. So under pressure it can pass its limit by somewhat more than that quarter or 16 MiB.

**Cost.** A busy store does the flushes that it used to leave out. In one of the three runs, 2,575 of 473,611 requests failed. None did in the other two, or in the one without the fix. Whether a burst of flushes or the machine's other load caused that is not known. If it was the burst, spread the overdue flushes over their minute.

**Tests.** `TestEveryCopyIsFlushedUnderPressure` and `TestNoFlushWaitsWhileTheLogIsOverItsLimit`.

## Still open

On two cores of its own, the script fails again. The log ended at 74, 58 and 62 MiB on 3211a523, and at 71 and 68 on c54cf3dc, where a third run's rig failed. In each, 73 to 102 copies had no flush for 2.5 minutes.
On shared cores it passed once on the first, and ended at 72 and 88 on the second. The cause was not traced, and no test shows it.
