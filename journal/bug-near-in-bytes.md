# A spare that had missed an import kept its cell closed for 44 s

An independent tester of the core found it. A spare missed 2,000 entries of an import, 590 MB, and became the next standby when the home's site was cut off. It was sent all of them before the marker, at 100 Mbit/s.
Had it missed 5,000 small entries more, it would have started tail first, in 0.4 s.

**Cause.** A follower counted as near within 4,096 entries, whatever their size. What a plan's sender sends on a guess, before it has heard from the follower, was counted in the same way.

**Fix.** Near also means within 2 MiB, which is a little over 4,096 of the wallet's entries, and half a window. A guess is at most 4 MiB; beyond that the sender asks first. The sender measures by reading its log, and stops at the limit.
Keeping a running total for each position would save that read, but would change the log's format. Having the controller pass over a spare that lags would copy a whole cell where a difference will do.

**Cost.** A plan reads the entries that it is about to send twice, usually a few. A spare that is over 2 MiB behind costs one more round trip, and is then filled in the background.

**Tests.** `TestSpareThatLacksFewButLargeEntriesStartsTailFirst` and `TestPlanDoesNotSendLargeEntriesOnAGuess`.

## Still open

- A cell's base stays put until its new standby is complete. If that one is lost meanwhile, the next must take all the log since the first failover before the cell opens. Moving the base breaks the model's
  `tail-from-base`: should the home then be lost too, no complete copy would reach the tail that has the newest writes.
- A spare that is behind gets at least one entry at each pulse, so with an import's entries about 6 MB/s for each cell, whatever the pace. Carrying the excess over as a debt would keep the pace, but could leave
  many seconds between entries, and the controller replaces a spare that gets nowhere. That was not tried.
