# Copies stopped compacting after a restart

**Found by** a review of the storage, and shown by an independent tester: after one SIGTERM, about 60 of a store's 154 copies gained a table with every flush, for good.

**Cause.** Pebble asks its scheduler once, and then waits to be called (`pickedCompactionCache.isWaiting`). Our gate dropped a request that came while the state was not yet writable, which is when `Open` asks, or while it had a fault.

**Fix.** The gate keeps the request, and looks again every 100 ms. A signal from each place that ends such a wait would have been as short, and one more such place would have brought the bug back.

That left the copies that were stuck already and take no writes, and snapshots of them, since a database is opened for writing only by its first flush. The watcher now has such a copy flushed once it has eight tables on the first level.

**Learnt.** After a *failed* compaction Pebble itself leaves those keys alone for 30 s, or 5 minutes after damage, and picks again at the next flush. The first test of a passing fault met that instead of the bug.

**Cost.** The first start after an upgrade compacts the copies that were stuck, four at a time.

**Tests.** `TestACopyCompactsAfterARestart`, `TestACopyCompactsAfterAPassingFault`.
