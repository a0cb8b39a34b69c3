# A feed could leave a deleted row at its reader

**Found by** a review of [an earlier fix](feed-stuck-on-damage.md), which had noted it as a limit.

A feed gave a row from a cut, and then met damage in another cell of that cut. The row was deleted in a gap of the archived log. No sound cut had it, so no delete ever came.
The same followed, with only a note, whenever the feed's last cut had expired or was damaged and a cell had a gap.

**Cause.** Deletes in a gap are found by comparing the last cut that was given with the next. The feed went on even when it could not read the first.

**Fix.** A feed of a table with deletes reads each cut through before it gives a row of it, so damage leaves nothing half given. If it needs its last cut and cannot read it, it exits with 1 and says what to do.

| Option | Verdict |
|---|---|
| Remember every key that was given | It would never have to stop, but keeps a second copy of the table's keys, which must agree with the output through every crash. |
| Always stop after damage | That is the earlier bug again. |

**Cost.** Such a feed decodes each row twice, and reads snapshots twice. One that is away for longer than the archive keeps its log must start afresh on an emptied target, where it used to give every row again
and miss the deletes. The wallet's tables have no deletes, and are as before.

**Tests:** `TestFeedLeavesNoRowOfADamagedCutThatIsDeletedInTheGap`, `TestFeedStopsRatherThanMissADelete`, `TestFeedWhoseLastCutIsGoneGoesOnWhileTheLogIsWhole`.
