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

## No rule can lift that limit

Take two runs. In both, sites c and b go down, and later return beside members on backups, while a is lost. In the first, a meanwhile went on with a new store. In the second, nothing happened.
The members' state and file, and the running stores, are equal in both, field for field (`TestNoRunningNodeCanTellAHiddenStoreFromALostSite`). The fourth promise demands that the first use the new store, and that the second reopen its cells. So the first reopens them too.

A model that took only the steps which that promise demands was sound if retired stores stayed down, and unsound if they returned.

| Option | Verdict |
|---|---|
| Use a new store only once two older sites have its file | The first rule. Cells stay closed for good after two sites are lost, and the model refutes it too once a witness is retired. |
| Never leap while a site is missing | Every power cut beside a lost site would wait for an operator, who would retire that site and lose the same writes. |
| Demand that both lost sites be retired | That is the model above. Both can still return. |
| Revoke the retired store's certificate | Members on old files have not heard of that either. |
| A store that has been down for long is no witness | Not built. The new store would have to wait as long, and safety would rest on wall clocks. |
| Members tell a restored folder by its inodes | Not built. A disk's snapshot keeps them. |

So the assumption stayed, and `store retire` states it when the store is down. Later we [narrowed the promise](../unproven-foundings.md) instead: the second run now waits for an operator.
