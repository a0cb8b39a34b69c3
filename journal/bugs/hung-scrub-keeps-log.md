# A hung read of the log's check stopped the log's trimming

**Found by** a reader of the code.

**Cause.** The check counted as a reader of its segment, and the log collector waits for those before it uses a file again. That goroutine also measures the disk and asks for flushes. No stall showed, since no write waited.

**Fix.** The check has a file of its own, so nothing waits for it, and a fault in a segment that has been dropped is ignored. A file that is still being checked is removed and not used again, since a write there might hang too.

**Limits.** The check itself stays hung. A kernel that holds the inode's lock through the read would hold up the removal too. That was not tried.

**Test.** `TestAHungScrubHoldsUpNoDrop`.
