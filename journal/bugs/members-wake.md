# Members that woke from a pause failed over live stores

**Found by** a tester of faults under load, who saw it twice after pauses of 80 s or more, once for all 256 cells.

**How it showed.** With ten stores and all five members stopped for 85 s, the members took every store for dead as they woke. No answer was wrong, but cells closed for seconds.

**Cause.** There were two.

1. A store closes a connection that is silent for 2 s, and dials again every 2 s or so. The kernel queues each dial for the paused member, which on waking gave each a turn and a handshake.
   Live dials timed out behind them. On a busy machine the stores were heard again 6.8 s after the members woke.
2. Members that were paused together keep their own connections, so they hear a majority at once, and their clocks run. They gave stores 1.2 s, which a redial can take without any queue.

**Fix.** The acceptor drops a connection whose peer has hung up, before it takes a turn. After a stall of over 1.5 s, the detector gives each stream the 3 s that it gives at a start,
until it has been heard later than the first second, in which old beats are still read. What was already overdue gets nothing, so a dead store stays dead.

**Tried.** The detector's change alone: 256 false failovers in each of two runs, against 456 without it. No constant can cover a queue that grows with the pause.

**Not changed.** A restart has no queue, and had the 3 s. A cut leaves no queue either, but needed [the 3 s](late-site-after-no-quorum.md).

**Cost.** A store that dies while most members are paused, or in the second after, is found in 3 s rather than 1.2. Each accepted connection costs one more system call.

**Tests.** `TestADialThatWasGivenUpGetsNoHandshake`, `TestMembersThatWakeWaitForStoresToConnect`, `TestMembersThatWakeStillFindTheDead`.
