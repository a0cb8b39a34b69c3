# A store that could not tell counted as free of a region's rows

**Found by** an independent tester of the operator's tools, on real processes.

**How it showed.** Half way through an upgrade, a site left a region while its store still ran 7952cbfe. `status` had no finding, though that store kept all 40 of the region's states.

**Cause.** A store that had never said what it has was suspected only while it was down. A running one was expected to say so in a moment, and 7952cbfe never does.

| Option | Verdict |
|---|---|
| Name it under `outside_region` | Reasoned about only. That is a risk, so `status --safe-to-restart` would fail for the whole upgrade of any cluster with regions, and block the cure |
| **A notice, `region_unchecked` (kept)** | `status` no longer gives an all-clear that it cannot know. The rows go when the store is upgraded, as before |

**Cost.** The notice can also show for a moment as a store starts.

**Test.** `TestAStoreOutsideARegionIsNamedUntilItSaysThatItHasNoRow`. Without the fix, its last case has no finding.
