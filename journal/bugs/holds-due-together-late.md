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
