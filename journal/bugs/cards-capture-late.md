# The cards example can capture a hold whose timer is late

**Found by** an independent tester of the clients, by reading.

**Cause.** A hold ends only when its timer fires, which behind a burst of others can be seconds late.

**What we tried.** In 0ac61b8c each write first ended the holds whose timers had no time left. An independent tester of that fix had a void declined as expired, killed the home, and then captured the hold, 4 times of 5.
A decline drops its changes, so no entry had recorded the cell's age, and the move took it back.

**It was undone.** A hold that ends late contradicts no answer, and timers are documented to be late. To end it on time, a declined write would have to record the age that it saw.
