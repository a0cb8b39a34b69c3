# The one store that could reopen the cells was refused

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** Of three sites, c was lost, and then b's only store. A new store at b was never used. `store add` and `store retire` were both refused, and `status` called the new store retired. All 256 cells stayed closed.

**Cause.** A store gets its first copy only once older stores at two sites have the file that lists it. That cannot be had in just the state that needs one.

| Option | Verdict |
|---|---|
| The new store counts for its own site | Unsound in `spec/founding/newstore.go`. If both lost stores return beside members on old folders and files, these leap past the new pair's writes. |
| One site is enough in need | Unsound in the same way. |
| A site also counts if all its older stores are retired | Built, and undone: it [lost writes](retired-site-vouches-for-new-store.md). |

**Still open.** The cells reopen once the new machine runs under a lost store's name, which restored members wait for. `status` says so, and no longer calls the new store retired.

**Next idea.** `init` could give a new host the name of a lost store of its site, unasked.

**Tests.** `TestANewStoreReopensCellsThatHaveOneSiteLeft` is expected to fail. `TestAStoreUnderALostOnesNameReopensCellsThatHaveOneSiteLeft` has the way out, and `TestNoLeapMissesANewStore` the options.
