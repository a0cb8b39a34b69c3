# A retired site vouched for a new store, whose writes were lost

**Found by** an independent tester of the fixes to sites and members, on real processes. The first fix for [a refused new store](new-store-never-second-site.md), 727ce9b8, caused it. No release had that.

**How it showed.** Of four sites, d had been drained and retired. The stores of b and c were cut off, and a new store at b paired with a's. Members then started on old folders and files, while that pair was down and the cut had healed. When d was retired again, as `status` advised, 85 of 256 cells reopened with old balances.

**Cause.** A retired site counted as one of the two that must know of a new store, because restored members would miss it. They miss it only until it is retired again. The model had no such step, and no retired machine that boots again.

| Option | Verdict |
|---|---|
| A site that is retired again counts as missing beside one that really is | Only reasoned about. It fails if the retired machine boots on its old file: the members then hear every site but a, just as if a were lost and no store had been added. |
| Count a retired site only in a cluster of three | Unsound in the model, in that same way. |
| Let other nodes than stores tell of the later file | Only reasoned about. They may be missing or restored too. |
| Undo the rule | Chosen. The bug that it fixed is a stop, and has a way out. |

**Fix.** Two sites must have an older store with the new file. With the new steps the model also refutes an older part of the rule: a retired store that had the file counted. Now it counts only as it is added again.

**Left.** The model assumes that a store which knew of the new one is not retired afterwards, while the other sites still lack the file. No guard refuses that.

**Cost.** The stop is back. **Tests.** `TestARetiredSiteVouchesForNoNewStore`, `TestNoLeapMissesANewStore`.
