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

**Cost.** The stop was back. **Test.** `TestARetiredSiteVouchesForNoNewStore`.

## A witness is retired afterwards

That rule assumed that both witnesses last. The model showed a loss once one is retired while other sites lack the file.

| Option | Verdict |
|---|---|
| Refuse such a retirement, as the expected failure demanded | No cure. The witness may die after the last current member, and restored members know no reason to refuse. That test's own case, on three sites, lost nothing. |
| Stores save a list of stores that the controller sends | Not built. A store that is cut off gets that no sooner than the file. |
| Count the sites that lack the file, and allow one | Chosen. Every leap hears two sites, so one of them has the file, whichever stores are retired. |

A retired store that is down does not count as lacking it. If it boots on its old file, the model refutes the old rule and the new one alike, unless some node in reach has heard of the later file. Every node already passes on and keeps each revision's signed list of revocations. So a member that holds a later list now leaps only if no listed store is silent. An earlier table dismissed that as a rule on its own; here it only backs up the operator's word.

**Cost.** `store add` is refused while stores at two sites are down, not retired and not known to have the file. That includes new ones that have never started. A founding with a silent store waits for a file that adds a store, even if only a gateway had it. At first [any later file counted](rumour-of-file-stops-failover.md).

**Tests.** `TestNoRetirementHidesANewStoreFromRestoredMembers` replaces the expected failure, and plays the loss to its end. Also `TestMembersThatHaveHeardOfALaterFileLeapOnlyWithEveryStore` and `TestNoLeapMissesANewStore`.
