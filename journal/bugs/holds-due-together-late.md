# Holds that fell due together expired late

**Found by** three independent testers.

**How it showed.** Of 6,000 holds in one cell that ended in the same second, the last was still `open` 8.5 s later. The promise is 2 s.

**Cause.** A home fired 32 timers in a pulse, however idle its store was, and a read went by the rows alone.

**Options.** No rate keeps the promise for any number of holds. A read cannot go by the present age, since a move takes that back and would reopen the hold.

**Fix.** A read goes by the age that the log has recorded, which never falls, and which the first search for due timers writes. `cellgate.Overdue` gives it. Any later write ends the same holds, so the two agree.
A home also goes on firing while its turn is under 10 ms old, so that other applications' timers, and exports, follow sooner.

**Cost.** One more row is read for an account with holds, and two while timers are overdue.

**Left.** An export shows a hold's end only once its timer has fired.

**Tests.** `TestAHoldReadsAsExpiredWhileItsTimerWaitsBehindOthers`, `TestThousandsOfTimersThatFallDueTogetherAreOnTime`.
In the tester's script the last of the 6,000 was not seen open after its deadline.

## In an upgrade, an expired hold opened again

**Found by** an independent tester of the upgrade. It was never released.

A hold read `expired` by the recorded age, and its cell then failed over to a store of 7952cbfe. That goes by the rows, and showed it `open`, with `available` back at 0, for up to 8.9 s.

A home cannot know which release its successor runs, so an answer must rest on the rows. To make the read wait for the timer's turn would refuse it for as long as the burst lasts.
So a query now returns the account's overdue timers as `cellgate.Unfired`. The home fires them out of turn, runs the query again at the end of the log, and answers once that has committed. The wallet's three special cases for such holds are gone.

**Cost.** Such a read waits for a commit, and gets 503 if the cell can take no write.

**Tests.** `TestAQueryHasItsTimerFiredOnceAndOutOfTurnButNeverEarly`. `TestAHoldReadsAsExpiredWhileItsTimerWaitsBehindOthers` now checks the rows too.
