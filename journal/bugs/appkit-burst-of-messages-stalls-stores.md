# One write's messages stalled store after store

**Found by** an independent tester of applications.

**How it showed.** One write sent 10,000 messages, whose receiver decoded a record of 190 KB. Each home in turn ran them in one call and was failed over as stalled. The cell took no write for over 60 s, and 230 cells moved.

**Cause.** appkit bounded an entry by its size, in which a record counts once. A home also ran every waiting batch, and 32 timers, however long they took.

**Fix.** An entry runs no further message once its receivers have decoded or encoded 4 MiB, counting each time. A clock there would make equal runs give different entries.
A home leaves batches and timers for later after 50 ms of them, and each look at that stopwatch tells the store's health that the turn is moving.

**Cost.** A group that takes many entries is sent again for each. The clock is read once for each batch and timer.

**Left.** A receiver that is slow while it touches few bytes is bounded only by the entry's size. The simulator's calls take no time, so it has no stopwatch.

**Tests.** `TestABurstOfMessagesIsSpreadOverCalls`, `TestSlowBatchesOfManyCellsAreSpreadOverFlushes`.
In 90 s of the tester's script no cell moved, and the longest gap between writes was 0.5 s. The 10,000 messages, over a minute of one core, had not all run by then.
