# A store that could not tell counted as free of a region's rows

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** Half way through an upgrade, a site left a region while its store still ran 7952cbfe. `status` had no finding, though that store kept all 40 of the region's states.

**Cause.** A store that had never said what it has was suspected only while it was down. A running one was expected to say so in a moment, and 7952cbfe never does.

| Option | Verdict |
|---|---|
| Name it under `outside_region`, and no more | Reasoned about only. That is a risk, so `status --safe-to-restart` would fail for the whole upgrade of any cluster with regions, and block the cure |
| A notice of its own | Built first. The tester's script still failed, and rightly: the manual promises `outside_region`, and that is what an operator waits on |
| **Name it under `outside_region`, which then alone allows restarts (kept)** | So does `messages_stalled`, and for the same reason. The rows go when the store is upgraded, as before |

**Cost.** In a cluster with regions whose file has ever changed, the finding stands during the upgrade, and can show for a moment as a store starts.

**Test.** `TestAStoreOutsideARegionIsNamedUntilItSaysThatItHasNoRow`. Without the fix, its last case has no finding. The tester's script passes.
