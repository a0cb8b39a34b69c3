# Two feeds could share a cursor

**Found by** reading, by an independent tester of the operator's tools. It was not shown on real processes.

**Cause.** A feed that starts takes back any part of a row at the end of its file. If another is still writing that row, as when a supervisor starts a second before the first has ended, the row is lost, and the first saves its place beyond it.

**Fix.** A feed holds `flock` on a file beside its cursor, and a second is refused. The cursor itself cannot be locked, since each save replaces it. Locking the output would miss a pipe.

**Test.** `TestSecondFeedOnOneCursorIsRefused`.
