# A longer retention is taken for damage

**Open.** An independent tester of [the check of older cuts](bug-backup-older-cuts-unchecked.md) found it. It came with 9cb613e.

Once some cuts have expired, a `start` with a longer `--retain` raises `backup_damaged` on a sound archive. By the code it lasts for the new retention, and hides the reason of a true loss meanwhile.

**Cause.** `keptSince` goes by the present retention, so the manifest before the oldest, which an earlier setting removed, counts as missing. The archive's records of retention say what may have expired. No fix has been tried.

**Test:** `TestALongerRetentionTakesNoExpiredCutForLost`, expected to fail.
