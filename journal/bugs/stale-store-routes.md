# Stores that restarted with no controller made gateways drop true routes

An independent tester of the backups and gateways found it, in the fix for [a restore in place](restore-in-place.md). A site's stores came back on old records while the controller was down. Its gateways, which
subscribe to stores, put 162 of 256 routes back to old epochs. Reads stamped with the true epoch then got 503 for 19 cells, for as long as they were watched.

**Cause.** A store counted its table's age from its own start, so gateways took an old disk for a new history. That fix had guessed that a refusal would teach the route again. It does not when the old route names only the stale store and a dead one.

**Fix.** `Records` gains `Led`, which a member sets while it has a leader. A store's table has no age until the first such message, which is the rule that members already keep.
The first try set it only on the answer to a store that is up to date, but stores behind an aggregator get no such answer. Members of ee73f9b never set it, and gateways then keep their routes, as in that release.

**Cost.** One byte in a message. **Test:** `TestStoreVouchesForItsRoutesOnlyOnceAMemberHas`.

## Routers made the same mistake

A review of that fix found it by reading; it was shown in a test, and not on a running cluster. A router counted its table's age from its own start. One that restarted beneath a source that was behind, or on an old
disk, so made its gateways give up true routes. It now takes over the age of the first table that has one, and gives none until then. Counting from that first table, as a store does, would still
mislead when the source has long been cut off. No message changes. **Test:** `TestRestartedRouterVouchesForNoMoreThanItsSource`.
