# The sweep missed a value that was wrong only in memory

**Found** by an independent tester, from the code. Accounts are read from an image in memory, and idempotency keys through a filter. [The sweep](wrong-state-is-read.md) only scanned, and a scan looks at neither.
A value that went wrong there was served until a write rested on it.

**Fix.** The sweep also gets each key of a stretch, and a value that differs from the scan's goes into the sum. The check that follows uses `Get`, so it becomes a dispute. A sound state has the same sum as before.
Having scans read the image instead would have hidden a wrong table beneath a sound image, and missed the filter.

**Cost.** Up to 1,024 lookups for each stretch at both of the pair, in blocks that the scan has just read. It was not timed. A key that only the image has is still in no stretch.

**Test.** `TestTheSweepFindsAValueThatOnlyGetHasWrong`.
