# A store with slow commits refused reads that it could serve

**Found by** an independent tester of [the fix for storms](storm-outlasts-surge.md#on-processes-writes-were-late-after-the-queue), which brought it. It was never released.

A store ran for 30 ms in every 100, and its syncs took 100 to 200 ms. Readers declared 300 ms and writers 5 s. At a light load 3 to 21% of the reads got 429, where the commit before refused none.

**Cause.** Long rounds count as a queue when writes take over half of their callers' time. That time was the mean over all callers, so hurried readers set the budget of patient writers. Less load could not shorten those commits, so the cuts went on.

**Fix.** Only the writers' patience can make rounds count as a queue. Using it for the excuse too would have let patient writers keep hurried readers waiting. Where all callers are alike nothing changes.

**Cost:** one more running mean. **Test:** `TestSlowCommitsCountAsAQueueOnlyForHurriedWriters`. The tester's script now sees no 429, and 14 of 8,790 reads ran out of time.
