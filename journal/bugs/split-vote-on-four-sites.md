# On four sites, the loss of the leader's site sometimes split the vote

**Found** when a change to the beats' timing made `TestASitesLossCostsLittleMoreWithAnyNumberOfSites` meet it. `BenchmarkOutage -outage-sites 4` showed the same tail before that change: a median of 428 ms, and a worst of 991 in 120 cuts.

**Cause.** With members at 2-1-1-1 and the leader at the site of two, all three survivors must vote for one heir. Each gave up the leader on its own suspicion of that site, but the other member there only at the verdict.
In between, the survivors counted different members as alive, so they could name different heirs. That was reasoned from the code, and the fix bears it out.

**Fix.** A member gives up every member at the leader's site together, the leader last. The worst of 240 cuts is now 465 ms, and the median is as it was.
