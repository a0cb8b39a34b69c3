# One failing message failed its cell over without end, and stopped its timers

**Found by** an independent tester of applications.

**How it showed.** A `Receive` or a `Fire` changed an append-only row. The cell failed over 96 times in 37 s. No term was long enough to record the cell's age, so a sound timer of 3 s never fired. No epoch was long enough to count a stall, so `status --check` passed. It also passed while a `Fire` kept panicking.

**Cause.** `ErrMachine` from a write ended the term, though it means that every copy would fail alike. Only a panic was undone in place. Nothing reported a timer that had been undone.

## Options

- Undo the call, as for a panic, and no more. The failover had one use: a row that is wrong in the home's copy alone went away with that home. This would leave such a row failing its writes until the next audit.
- Undo it, and have the standby check what it read, as a query's failure does. Chosen. A wrong row then starts a dispute, also after a panic, which used to hide one.
- Keep the failover for `kv.ErrMissing`. A row that every copy lacks would then have the same loop. It is undone too, and the copy audits itself, as before.

## Fix

`callFailed` is the one place that judges a write's error. A store tells the members of each home with a failing timer, which raises `timers_failing`. That is an outage from the first failure on, since the retry comes after the promised 2 s.

**Cost.** A failed call takes a log entry that changes nothing. A home whose program cannot read a record no longer hands its cell to a newer one by itself; that record's writes get 503 until its store is upgraded, as its reads always did.

`OutboxBatch` had the same loop, and its panics were retried unreported. Both now pause that destination's messages, which shows as `messages_stalled`. Only a failure of `Open` still ends the term.

**Tests.** The trace `poison`, `TestATimerThatWasUndoneIsTriedAgainUntilItIsCancelled`, `TestABatchThatCannotBeMadeStallsOnlyItsMessages`, and the tester's script. The trace and `TestAnAppendOnlyRowIsNeverChanged` had expected the term to end, the second by demanding that even a sound write before the bad one was not answered. It now demands the refusal of the bad one.
