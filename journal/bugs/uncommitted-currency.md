# A read showed a default currency that was not committed

**Found by** a reviewer, by reading.

**How it showed.** In a test: after one query had run on the end of the log, plain reads gave a name that a failover then lost.

**Cause.** The wallet cached the name from any query's state, and took every such state for the applied one.

**Fix.** The cache is gone, and each query reads the name from its own state. Keeping it would take a way for a Machine to tell the two kinds of query apart. The wallet and appkit keep nothing else from a query.

**Cost.** One more lookup in memory for a default account's balance, once the currency has a name. Its table is now resident.

**Test.** `TestAQueryInTheLogShowsOthersNoUncommittedCurrency`.
