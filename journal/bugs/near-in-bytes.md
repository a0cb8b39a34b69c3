# A spare that had missed an import kept its cell closed for 44 s

An independent tester of the core found it. A spare missed 2,000 entries of an import, 590 MB, and became the next standby when the home's site was cut off. It was sent all of them before the marker, at 100 Mbit/s.
Had it missed 5,000 small entries more, it would have started tail first, in 0.4 s.

**Cause.** A follower counted as near within 4,096 entries, whatever their size. What a plan's sender sends on a guess, before it has heard from the follower, was counted in the same way.

**Fix.** Near also means within 2 MiB, which is a little over 4,096 of the wallet's entries, and half a window. A guess is at most 4 MiB; beyond that the sender asks first. The sender measures by reading its log, and stops at the limit.
Keeping a running total for each position would save that read, but would change the log's format. Having the controller pass over a spare that lags would copy a whole cell where a difference will do.

**Cost.** A plan reads the entries that it is about to send twice, usually a few. A spare that is over 2 MiB behind costs one more round trip, and is then filled in the background.

**Tests.** `TestSpareThatLacksFewButLargeEntriesStartsTailFirst` and `TestPlanDoesNotSendLargeEntriesOnAGuess`.

## A returning spare outran the pace

A spare that was behind got at least one entry at each pulse, so with an import's entries about 6 MB/s for each cell, whatever the pace. What an entry takes beyond a pulse's budget is now owed, and paid from the next budgets.

At the lowest pace the largest entry would be owed for twelve minutes, and the controller replaces a spare that gets nowhere for one. So a debt is forgiven after 20 s. It is also forgiven once the spare has been sent the whole log, or new writes
would wait for it, and in a dispute, which keeps the cell closed until the spare votes. Such a spare now takes as long as the pace says: at most 480 KB/s for each cell, until the log is trimmed and a snapshot takes over.
[Parcels](copy-on-thin-link.md#the-log-that-a-spare-had-missed) have since replaced all of this.

## A second new standby took all the log since the first failover

The longer the first new standby took to fill, the more log the second had to take while the cell was closed. The attempts [below](#what-that-left) tried to open without that log, and the model refuses them, with reason: it is then on one disk that is up.

**Fix.** Send it earlier. An open cell kept its dead spare however long it stayed open. It now replaces it after the usual minute, with a store that follows the log from the base, and that one is the next standby.
The model already lets the spare change in an open cell, and lets it start a tail at the base, so no rule changed. The new spare fetches no snapshot until the standby has its own, and gives way to a whole copy that returns.
So the wait is bounded by about a minute's log, whatever the cell's size.

**Tests.** `TestACellWhoseStandbyFillsForLongGetsASpareToSucceedIt` and `TestASpareWithOnlyATailSucceedsAStandbyThatIsFilling`.

## What that left

[Skipping the log](../skipping-log.md) has since mended this. The spare did not help in the first minute, or while only two sites are up, as in a cluster of three that has lost one.

A cell's base stays put until its new standby is complete. If that one is lost meanwhile, the next must take all the log since the first failover before the cell opens. Moving the base breaks the model's
`tail-from-base`: should the home then be lost too, no complete copy would reach the tail that has the newest writes.

A second attempt let only an empty store start its tail above the base, so that no copy drops an entry for it. The model still finds `stuck`, in walk 49,878 with four stores: the home's disk is lost, and the only complete copies
end beneath the new tail. Any design that opens without sending that stretch of log leaves it on the home and the lost standby alone. So it would also need all of these, and none was built then:

- A relay through a chain of tails outside the pair. Today only a force does that, so one lost disk would need an operator where now it does not.
- A rule that the old home and each earlier standby never restart their logs, though they are the stores most likely to be chosen. The record has no room to name them.
- A fetch of the skipped log in the background, or the cell is exposed for as long as a snapshot takes. A log is one unbroken run, on disk and in the model.
