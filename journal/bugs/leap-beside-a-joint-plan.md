# A lost plan could serve jointly beside a leap, and its writes were lost

**Found** by adding leaps to the model, for [two standbys](../two-standbys.md). Both cases were then shown in the simulator, and neither on processes. No seed had reached them.

**Cause.** The rules of [a leap](../controller-restart.md) are older than joint service. They took it that a lost plan does nothing without a controller, and so guarded only against a lost promotion.
But any plan serves after a second, if its record's pair backs it. That is harmless while the leap has the same pair, since one seal stops both. In two cases it has another.
Each needs members that go back to a backup from the middle of a move, and a missing site that alone knows the later plan.

| Case | What happened | Rule |
|---|---|---|
| The backup has a promotion that was never committed | The real successor was a plan on the old pair. The leap went on from the promotion, and halted only the next pair. The old pair later heard of its plan, and acknowledged a write. | `leap-halts-old`: one of the old pair must have halted or restarted too |
| An earlier leap was lost with the promotion | The next pair had halted, but a halt ended at any record 2^20 higher. The lost leap's plan was one, and the pair served under it. | `halt-lasts`: a halt lasts until the reserved epoch, and the report says which |

A halt is asked for only once every store outside one site has accepted its epoch, so every later leap ends it.

| Option | Why not |
|---|---|
| Wait for a missing member of the next pair, as when the promotion is not known | The lost plan may be at a store of neither pair, and the pairs may have no store in common |
| Leap from the stores' plan, and drop the promotion | On sound members' disks it may have been committed, and acted on by a next home whose disk was then lost |
| Let any halt count, however old | The second leap would then ask for none, and the first one's ends too soon |

These were rejected by argument.

**Cost.** Such a cell now waits if one of its old pair is missing, and the other has not heard of the plan.

**Left out.** A next home can act on its promotion alone. If the members lose that record and the home loses its disk, nothing knows of it. The model assumes that away.

**Tests.** `TestALeapFromAnUncommittedPromotionStopsTheOldPair` and `TestALeapThatWasLostEndsNoHalt`. Each rule has a mutant in the model and one in the code.
