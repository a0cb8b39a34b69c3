# Slow readers got a sound payer's connection closed

**Found by** an independent tester of the edge.

**How it showed.** A dozen connections each left megabytes unread. The gateway closed a payer that held 2 kB for 0.1 s, with deposits unanswered, and kept eleven of the twelve.

**Cause.** Victims were taken in the order of their last change of size. A slow reader's size changes all the time, so it was always at the back.

**Options.** Keeping the true order of stalls would still close every small, old holder in front of one large, new one.

**Fix.** The connection that keeps the most is closed first.

**Cost.** A heap in place of a list, touched only by connections that keep something.

**Tests.** `TestTheLargestHolderIsEvictedAndCountsUntilItIsFreed`.

## Holders of nearly one size

On a busy machine `TestTheLongestStalledMakeRoomForOtherAnswers` then failed once. Eight equal answers differ by what the kernel has taken of each, so the newest could be the largest, and was closed before readers that had long stalled.
Sizes now count by their power of two, and the oldest of a size goes first (`TestOfHoldersThatAreAboutAsLargeTheOldestIsEvicted`). The test above had its largest holder 6 kB ahead, and now has it just over twice as large.
