# `status` gave remedies that were refused, or ended nothing

**Found by** a new test, which draws four of the manual's changes and then a loss, and does only what the cells' remedies say. Of its first 15 seeds, 7 failed.

| What happened | Cause | Fix |
|---|---|---|
| `recover` was advised, and refused | The members had an old file, or a retired store was still listed | The remedy gives that step first |
| `store retire` was advised for ever | The store was retired already, and no third site could take its place | It advises a store at a third site |
| A further store was advised, though every site had one | A failover had taken a store that was never added, and `status` called it drained | It advises `store add` |

The third showed only once the others were mended. Now 100 seeds pass.

An independent tester of the operator's tools then found a fourth, on processes. On three sites, a store was retired, mended and started. Every cell advised `stop`, which ends only drains. They now advise `store add`. The drawn test had missed it because its operator always ran that unasked.

The test has the real coordinators, on puppet stores. It draws no regions, no moves of members and no `init`, and follows cells' remedies, not the findings of the whole cluster.

**Cost.** None. **Tests.** `TestDrawnChangesAndThenALossAreMendedAsStatusSays` and `TestARetiredStoreThatIsMendedComesBackAsStatusSays`.
