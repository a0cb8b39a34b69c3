# One store whose reads failed stopped all repair

**Found by** an independent tester of the storage. With every read failing on one store, another was lost. 77 cells took the unreadable store as their standby, no spare was replaced anywhere, a drain moved nothing, and the store threw away 6,891 snapshots in three minutes.

**Cause.** To the controller, a copy that answered and was not current was being filled, and every failed attempt received bytes, which counted as progress. Four such spares used up their home's share of copying.

There are two fixes, since the store knows the cause only sometimes.

- **The store says so.** After any failed read it writes a small file and reads it back past the cache, each second until that works. While it fails, the store fetches nothing, and its beats say `Unreadable`. It is then a last resort as a standby, is given no copy,
  and its spares take no one's share. `DiskFault` would not do: it lasts an hour, and one bad sector sets it. Nor would a flag that lapses after a failed fetch, as the store would be given sound cells' spares again each time.
- **A fill that gets nowhere ends, whatever the cause.** A fetch that has failed three times in a row shows no progress, and a spare that has neither fetched nor applied anything for a minute is replaced, like a silent one.
  Counting only bytes beyond the last attempt's was rejected: a large copy that must begin again would look stalled.

**Cost.** One field in each beat. An unreadable store's spares are replaced after a minute, not at once, so that a passing error copies nothing. A store that fails for a reason it cannot see is tried again after each probation.

**Tests.** The trace `unreadable`, `TestAFetchThatKeepsFailingShowsNoProgress`, `TestADiskThatCannotReadSaysSoAndFetchesNothing`.
