# A longer retention was taken for damage

**Found by** an independent tester of [the check of older cuts](backup-older-cuts-unchecked.md). It came with 9cb613e, and was never released.

**How it showed.** Once some cuts had expired, a `start` with a longer `--retain` raised `backup_damaged` on a sound archive. That would have lasted for the new retention, and hidden the reason of a true loss.

**Cause.** The leader took the present retention for the bound of what may have expired. The manifest before the oldest then counted as missing, as did those that had expired since its last listing.

| Option | Verdict |
|---|---|
| Work the bound out from the archive's records of retention | They tell when a setting began, by several leaders' clocks, and not what it removed. After a backup had been off for a while, its surviving cuts would go unchecked |
| Excuse whatever is missing before the oldest manifest | It would hide the commonest loss, a bucket's own rule that removes the oldest objects |
| Note the time of the latest cut that expires | Built first. One expiry on clocks that are far ahead would excuse every loss until that time came |
| **Note its number** | Built |

Only the last two were tried. The leader raises the note, under a setting that it has just confirmed, before it removes any manifest. A listing reads it afterwards, and a survey whenever it meets a fault, so neither can be overtaken.

**Cost.** One small object, `ID/expired`. Each round of expiry reads and writes it, and confirms once more. Each listing and each faulty cut reads it. If the note is lost, a longer retention raises the false finding again; nothing is removed on its word.

**Tests:** `TestALongerRetentionTakesNoExpiredCutForLost` on real processes, and `TestALongerRetentionMissesJustTheCutsThatWereLost`, which both failed before; `TestCutsThatHaveExpiredSinceAnInventoryAreNotLost`.
