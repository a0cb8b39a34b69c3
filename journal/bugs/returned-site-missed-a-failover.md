# A site that had just returned heard late of the next failover

**How we knew.** After 64660a4a, two of the 112 cases of `TestASitesLossJustAfterAnothersReturnCostsLittleMore` took 0.67 and 0.69 s, against a bound of 0.56. Half of that commit was [taken back](../store-costs-second-pass.md), and they passed.

**That hid a fault.** In a trace, every cell was open after 0.39 s at most. Only the returned site's gateway was late, since it lacked the routes.
A member forgets a store's subscription after 5 s, and the store renews it once a second. Until then the other sites' members pushed it nothing, and its own member had not yet published the failover.

The test's partition lasts just 5 s, so chance decided whether a subscription ran out, and 64660a4a changed the simulator's draws. With partitions of 6 to 7 s, 42abda16 failed in 2 cases of 48, with 0.69 and 0.89 s. No answer was wrong.

**The fix** (febf3877). A store's beat puts it back among the subscribers. Never forgetting a store would also do, but members would then push to dead ones for ever.
With the fix, the code before the revert passes all 112 cases. So the follower's slower pulse did no harm there, and its 2% of CPU could be had again. It has not been put back.

**Test:** `TestASiteThatWasAwayForLongHearsOfTheNextFailoverAtOnce`.
