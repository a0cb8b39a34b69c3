# By their stamps' wall times, timers fired early

**Found by** an independent tester of applications.

**How it showed.** The `Stamp.UnixMicro` of a `Fire` was up to 0.42 s short of that of the write which had set the timer, plus its delay.

**Cause.** A stamp's age is as of the start of the worker's turn, and its wall time was read as the call ran. A turn begins after its requests have come, so no timer was early for its caller. But a `Fire` that compared the wall time with a stored deadline would find that not yet reached.

**Options.** Reading the age afresh for each call would give the protocol's core a second clock. The wall time is taken back to the turn's start instead.

**Fix.** `Host.UnixMicro` gives the wall time of the event's own moment. The two clocks are read within 20 µs of each other, in up to three tries. A wall clock that is set can still show anything.

**Cost.** Three readings of a clock for each turn that writes, in place of one for each write. The writes of a turn have the same time.

**Test.** `TestStampsAreAsFarApartByTheWallClockAsByAge`. The tester's load was not run again.
