# Members restored with their old cluster.yaml did not wait for stores added since

**Found by** an independent tester of the controller, on ee73f9b.

**How it showed.** Whole machines came back from backups. A store added since, and one at another site, had alone seen a failover, and both were late. The members leapt from the old record, and a deposit was lost.

**Cause.** The stores to ask were those in the leader's own file.

**Fix.** Whole beats give the store's revision, and a leader makes no leap, recovery or first start while any is later than its own. That alone was not enough, on paper: only the two missing stores might have had the new file.
So a store gets its first copy, by `store add` or as a last resort in a failover, only once stores at two sites have it. One of those is outside any missing site.

**Cost.** `store add` is refused for the moment that a rollout takes. Stores of ee73f9b give no revision, so it is also refused until two sites' stores are upgraded.

**Tests.** `TestMembersOnAnOldConfigurationNeitherLeapNorRecover`, `TestAStoreIsAddedOnlyOnceItsConfigurationHasSpread`; the drill `old-configuration`, in which ee73f9b leaps.
