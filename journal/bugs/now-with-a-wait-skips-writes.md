# `after=now` with a wait skipped writes

**Found by** a tester, a model. With two sites cut off from three, `after=now&wait=30` was sent at one of the two. The other cells took 69 deposits 3 s later, and after the heal 25 never came.

**Cause.** The request asked about `now` again in each round, and the first answer after the heal placed the cell at its head of that moment.

**Fix.** Placing is a phase of [the reader](../event-reader.md), and ends within 0.9 s. An answer that arrives later does not count, even if a paused gateway sees it first. Every other cell then begins a little before the request.
To do that for all cells at the door would have been simpler, but each would repeat up to 16 entries and 10 s of events from before `now`.

**Cost.** `now` waits 0.9 s for a silent cell, where it could skip one that had lately failed.

**Tests:** `TestSeeds` and `TestALateAnswerDoesNotPlaceNow`, in `gateway/follow`.
