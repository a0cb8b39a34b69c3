# A slow place that is asked for too much serves nothing

**Found by** a tester, a model, by reading 068a7675. A test with a simulated clock confirmed it. No real bucket was tried.

**How it showed.** With calls of 1.6 s and 3,000 fetches offered a second, 256 were served in 30 s, of a possible 4,800.

**Cause.** A fetch had 2.5 s, and could wait 1 s of that for its turn. Turns went to the oldest, so under overload each had waited the whole second, and had 1.5 s left.

| Option | Verdict |
|---|---|
| A shorter wait | It only moves the cliff, and refuses bursts that a fast place could serve |
| Count the 2.5 s from the turn | A gateway would send the request again at 3 s |
| **The newest gets the next turn** | Chosen. Under overload it has its whole time, and the limit on the wait goes |

**Cost.** A fetch that gets no turn fails after 2.5 s, and not after 1 s.

**A wrong guess.** The limit on the wait was itself the cure for this collapse, but was tried only with calls of up to 1 s.

**Test.** `TestASlowPlaceGivesAllThatItCanWhenAskedForMore` demands nine tenths of what is possible, now also at 1.6 and 2.3 s.
