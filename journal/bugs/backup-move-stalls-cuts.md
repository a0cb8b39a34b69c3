# A planned move stopped the backup's cuts

**Found by** an independent tester of the operator's tools. It came with [the leader's check](backup-unrestorable-cuts.md), and was never released.

After `site evacuate`, with no fault, no cut was announced for over 30 s, while the leader read every bundle since the snapshots. With snapshots six hours old that would be many minutes.

**Cause.** An old home uploads for up to 3 s after a move, so a cell's archived log forks into two branches of the same entries. A check ended only at the very bundle of the last sound cut, which the other branch never passes.

| Option | Verdict |
|---|---|
| Stop the old home, or ignore its reports | It cannot know at once, and a new home may start from an older head than the leader's. Forks would only be rarer. |
| End where the entries' marks match | The branch's earlier bundles would go unchecked, and a restore needs them. |
| Remember every sound bundle of every cell | Millions of links, and a new leader has none. |
| **Step back along both branches until they meet** | Built. It needs only the last manifest, so it works for a new leader too. |

A failover, a force that keeps the archived log, and a move during an election fork in the same way. One more way was found by reading: the old home finishes a snapshot, a cut takes it, and the new home's branch
then wins with only the snapshot before. The leader keeps the sound cuts of the last 10 s, the least retention, and the check joins one that has that snapshot.

**Cost.** The other branch's few bundles are read too. If that older snapshot comes back later than 10 s on, or just after an election, the check still reads back to it. `backup status` now says when a cut waits for a check.

**Tests:** `TestCutsGoOnWithoutRereadingTheLogWhenItForks`, `TestCheckReadsBothBranchesOfAForkAndNoMore`. In the tester's script, with answers that take 350 ms, the newest cut was
up to 11 s old with this fix alone, and 7 s with [reading ahead](backup-check-falls-behind.md). It reached 21 s in a run beside two other labs, which read no old bundle.
