# The one store that could reopen the cells was refused

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** Of three sites, c was lost, and then b's only store. A new store at b was never used. `store add` and `store retire` were both refused, and `status` called the new store retired. All 256 cells stayed closed.

**Cause.** A store gets its first copy only once older stores at two sites have the file that lists it. That cannot be had in just the state that needs one.

| Option | Verdict |
|---|---|
| The new store counts for its own site | Unsound in `spec/founding/newstore.go`. If both lost stores return beside members on old folders and files, these leap past the new pair's writes. |
| One site is enough in need | Unsound in the same way. |
| A site also counts if all its older stores are retired | Built, and undone: it [lost writes](retired-site-vouches-for-new-store.md). |

**Fix.** The rule now [counts the sites that lack the file](retired-site-vouches-for-new-store.md#a-witness-is-retired-afterwards), and allows one. So the new store is used once the operator retires b's lost store, or c's, and `status` says so. The fix that was undone let a site retired long before stand in, while b and c could both return.

It cannot be automatic. Without the operator's word both lost stores may return, and restored members then see just what they would if a alone were lost.

**Limit.** The word is false if the retired machine returns on its old file. That loses writes only if the members are on old folders and files too, both of the new pair are away, and no node in reach has heard of the later file. The earlier way out, a new machine under the lost store's name, has the same limit, which the guarantees did not state.

**Tests.** `TestANewStoreReopensCellsThatHaveOneSiteLeft`, `TestAStoreUnderALostOnesNameReopensCellsThatHaveOneSiteLeft` and `TestNoLeapMissesANewStore`.
