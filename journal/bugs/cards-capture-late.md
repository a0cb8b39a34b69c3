# The cards example could capture a hold whose timer was late

**Found by** an independent tester of the clients, by reading.

**Cause.** A hold ends only when its timer fires, which behind a burst of others can be seconds late.

**What we tried.** In 0ac61b8c each write first ended the holds whose timers had no time left. An independent tester of that fix had a void declined as expired, killed the home, and then captured the hold, 4 times of 5.
A decline drops its changes, so no entry had recorded the cell's age, and the move took it back.

It was undone.

## Options

| Option | Verdict |
|---|---|
| Record the age that a declined write has seen | Every application would still have to remember to look at `TimeLeft` |
| Hold a cell's writes until all its due timers have fired | A burst of 6,000 would stop every id of a busy cell for 9 s |
| Fire all of an id's due timers before each of its writes | A write cannot scan, so this needs an index of any size. The timers of 7952cbfe lack it, and its stores would not keep it up in an upgrade |
| Run the timer's receiver in the write's own entry | The two together can pass an entry's limit |
| **Have the home fire the timers that a write names** | Built |

## Fix

`Execute` may now return `Unfired`, as a query does. appkit does so when a write reads, cancels or replaces a timer that is late. The home fires it in an entry of its own, and runs the write again, so the ending stays even if the write declines.
The example is unchanged, since its capture cancels the hold's timer. A timer is late only if it was due before the entry's age, so one that sets itself with no delay cannot starve a write.

**Cost.** Such a write runs twice. If its timers take over two stints of 50 ms, it is refused, and its next attempt goes on with the rest.

**Left.** A write that never names the timer can still come before it, as can a receiver, which sees that it has no time left. Timers are documented to be late, and neither contradicts an answer.

**Tests.** `TestAHoldWhoseTimerIsLateCannotBeCaptured`, `TestAHoldStaysExpiredThoughAMoveTakesTheAgeBack`, `TestAWriteCannotOvertakeALateTimer`, `TestAWriteHasItsTimerFiredFirstButNeverEarly`.
In the second tester's script, 0 of 5 holds are captured.
