# A new leader's reading made the backup stale

**Found** on the [large cluster](../large-cluster.md#the-confirmed-code), where the backup was once 41 s old. A test that only held the reading up had passed.

**How it showed.** A mock that answers in turn, and takes 1.5 s over each part of a snapshot, let the backup's age reach 67 s in 80. Whether the large cluster's storage was as full is not known.

**Cause.** The reading's window never fell beneath four parts, and took several rounds to get there. Every other call waited 6 to 15 s behind those, and a cut needs about ten in a row.

**Options.** To pause the reading while cuts are late would starve it for good on storage that is merely slow. A window of one part still keeps such storage busy all the time.

**Fix.** An answer that begins a second later than the quickest halves the window, down to one part. Its place stays empty for as long again, up to 10 s. The age then peaked at 13 s behind the first eight parts, and stayed under 6 s after that. That was one run, sampled every 4 s.

**Cost.** Where the storage's own delays often vary by over a second, the reading is several times slower, and so is the `backup start` that waits for it.

**Test.** `TestBackupStaysFreshWhileTheReadingFillsTheStorage`.

**It came back with the [keeper](../backup-keeper.md),** as a test that failed on a busy machine. On a simulated clock, 4 of 68 runs reached 29 s or more. The first eight parts made a queue of 12 s, for which the keeper was replaced, and the next one began with eight again.
A reading in S3 now begins with two, and the age peaked at 6.25 s in 40 runs. The window takes 27 more parts to grow to eight.
