# `capacity` said that a loss fits which closed 126 cells

**Found by** a tester, a model. Each region was confined to three sites, and site c's only store was down. Every loss "fitted", and `status` did not find `no_third_site`. Site b was then lost, and 126 cells took no write until it returned. A second model, reading, saw that `capacity` also counted stores that were never added.

**Cause.** The command and the finding each counted the sites that have stores, over the whole cluster. Regions changed neither count.

| Option | Verdict |
|---|---|
| The leader counts the cells that would have no pair | A new field, whose absence at an older leader would read as "none" |
| **One count over the status, for the cluster and each confined region** | Chosen. Both ask it, and it is right beside an older leader |

**Cost.** A region of three sites now shows `no_third_site` while one of them has no store up, as a cluster of three always did. The check of an operator's change, `needTwoSites`, keeps its own count: it judges settings that no status has yet.

**Tests:** `TestCapacityCountsOnlyTheSitesThatACellCanUse` and `TestARegionWithNoThirdSiteIsNamed`.
