# A busy store's log grew without bound

**Found by** a reader of the code, and shown by an independent tester of strain. Under a CPU quota, a log limited to 16 MiB reached 128 in 4.5 minutes, and 106 of 153 copies had no flush.

**Cause.** Under pressure a flusher rested up to 10 s after each flush, and then took the highest cell that wanted one. High cells came round again before low ones had a turn, and one unflushed copy keeps the whole log.

**Fix.** Flushes go in the order of asking. None waits over a minute for rests, and none waits at all while the log is a quarter, and at least 16 MiB, over its limit. Order alone would not do: 256 rests of 10 s on two flushers take 21 minutes.

**Cost.** A busy store does the flushes that it used to leave out.

**Tests.** `TestEveryCopyIsFlushedUnderPressure` and `TestNoFlushWaitsWhileTheLogIsOverItsLimit`.
