# A new site inherited a removed one's evacuation

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** An evacuated site was removed, and a new one was given its name. `site add` said that it was done, and gave it 184 spares and nothing else.

**Cause.** A name that returns gets its old id. A removed site's settings were forgotten only with the next command, and none need come while it is away.

**Fix.** Adding a site's first store ends any evacuation or hold under its name, with a warning. The leader could instead forget them when its file drops the site, but it need never see that file. A new id for each return would change the format of `cluster.yaml`.

**Cost.** In a cluster that has ever removed a store, a new site must be evacuated or held after it is added, and not before.

**Test.** `TestANewSiteInheritsNothingWithItsName`.
