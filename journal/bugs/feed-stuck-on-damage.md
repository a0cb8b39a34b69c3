# A feed that had met damage never went on

**Found by** an independent tester of the feed. It came with [the telling of deletes](feed-false-rows.md), and was never released.

One bit flipped in a bundle that an application's feed had yet to read. The feed exited with 1, rightly, and the leader mended the archive with new snapshots. Every later run failed on the same bundle.

**Cause.** A feed of a table with deletes first finishes the cut that it had begun. New snapshots mend later cuts, and never that one.

**Fix.** At first the feed went on from the last cut that it had finished, which [could miss a delete](feed-misses-delete.md). It now begins no cut until it has read all of it,
so the next run takes a mended one.

**Test:** `TestFeedThatMetDamageGoesOnOnceTheArchiveIsMended`. The tester's script passes.
