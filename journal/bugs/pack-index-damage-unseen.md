# The leader did not see damage to a pack's index

**Found by** an independent tester of the backups, on 7952cbfe.

**How it showed.** One bit was flipped in the index of a pack. `backup start` checked the archive afresh and called 2,343 of 2,343 cuts restorable. The restore of the newest failed on that pack.

**Cause.** The audit and the survey took indexes from the process's cache, which a restore lacks.

**Fix.** Each reading empties that cache as it begins, and an index whose download began earlier is not put back. A cache of its own for each reading would have left the listings and the expirer on the old indexes.

That alone passed the tester's case, and failed the test below. If the cache was emptied before a listing, that listing missed the pack's manifests, asked for one by name, and ended on the damage as if it were a passing error. So no survey followed. It now counts them as gone.

**Cost.** One more call for each pack in each reading.

**The same mistake elsewhere.** A `file://` archive was read through the leader's page cache. Each read now drops the file's pages first, so it costs a read of the disk. A file server's own cache is out of reach.
The test also showed that a damaged label, with which nothing can be restored, only made the backup stale. It now counts as damage.

**Tests:** `TestAFolderIsReadFromItsDiskAndNotFromTheKernelsCache` and `TestAnAuditPassesNoSegmentThatANewProcessCannotRead`. `TestANewProcessRestoresWhatAFinishedCheckHasPassed` gives each of ten kinds of object six faults. Either the status fails, or a new reader restores a sample of the cuts, with the first and the last.
