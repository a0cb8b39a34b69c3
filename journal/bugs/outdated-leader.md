# A leader on an old cluster.yaml took new stores for dead

**Found by** an independent tester of the controller, on ee73f9b.

**How it showed.** A member that had missed a rollout was elected. Cells on two new stores stuck, `status` pointed at a force, and the planner undid `store add` and a pinned move.

**Cause.** A store that the file did not list was dead, whether it had been removed or not yet heard of.

**Fix.** Stores' ids only rise, so an id above all that the file has ever had is one not yet heard of. A leader leaves such a store's cells and the whole placement alone, says `old_config`, and yields to a member that lists it.
`store add` waits for three members to have the file, so every quorum has one.

| Option | Why not |
|---|---|
| Bar any member whose revision is not the highest heard | One store with a newer file, in a rollout of a token, would leave the cluster with no leader |
| Always prefer the highest revision | Every rollout would cause elections |
| Keep the needed revision in the state | It changes commands and snapshots, which members of ee73f9b must read during an upgrade |

**Tests.** `TestALeaderThatLacksAStoreMovesNothingAndYields`; the drill `outdated-members`, in which ee73f9b stops taking writes.
