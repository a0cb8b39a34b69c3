# Two waits after a founding that were not foreseen

## A slow archive was never read

A reading had 20 s for all its calls. With 6 s for each, it failed in the fourth. After a power cut from which
everything returned, no cell took a write in the 55 s that we watched, and `status` told us to let the members reach a backup that they did reach.

| Option | Verdict |
|---|---|
| Leave it to each call's limit of a minute | No. Cells would reopen up to a minute after a hung archive is mended, where it now takes at most 20 s. |
| Double the limit after each failure | No, for the same reason. |
| **Give the later calls ten times what the first took, beside the 20 s** | Chosen. A hang costs what it did. A first call of over 20 s still counts as out of reach. |

On the same archive, cells now take writes 43 s after the power cut, with no operator.

**Test.** `TestAReadingOutlastsASlowArchiveAndGivesUpOnAHungOne`.

## An emptied spare beside an emptied member of a pair

Seeds 7244 and 8100074 of `TestSeeds` stuck. In each, two stores at different sites had been emptied and most members had restarted, before any leader had vouched for either.
In 7244 the first was only a spare, so the simulator took the second loss for one that needs no operator. That held until [every founding](../unproven-foundings.md#two-empty-stores) came to suspect such a store.

The wait is right. Members on old folders would see the same if the cell had moved from the second store to those two, and both had started without their volumes.
`spec/founding/witness.go` loses writes without it, and `TestMembersSuspectABlankStoreThatWasInNoPair` demands it. So we changed the simulator, and listed the case under the fourth promise.

Its operator now runs `recover` in a run with no disaster, but only if `status` asks for that, and the simulator itself has replaced disks at two sites that are still not vouched for.
The 30 s and the check of acknowledged writes stand. Giving the word whenever `status` asks would have hidden every needless wait.
