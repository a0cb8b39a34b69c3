# A feed that had met damage never went on

**Found by** an independent tester of the feed. It came with [the telling of deletes](bug-feed-false-rows.md), and was never released.

One bit flipped in a bundle that an application's feed had yet to read. The feed exited with 1, rightly, and the leader mended the archive with new snapshots. Every later run failed on the same bundle.

**Cause.** A feed of a table with deletes first finishes the cut that it had begun. New snapshots mend later cuts, and never that one.

**Fix.** If that cut is damaged, the feed goes on from the last that it finished, and says so. That one is sound, so deletes in the gap are still found by comparing the two.
Comparing with the damaged cut would have found none in the very cells that have a gap.

**What it cannot do.** A row that was made in the damaged cut, given before the feed failed, and deleted in the gap, is in neither cut, and gets no delete.

**Cost:** none. **Test:** `TestFeedThatMetDamageGoesOnOnceTheArchiveIsMended`. The tester's script passes.
