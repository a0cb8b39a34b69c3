# Before the first sweep, a row that the home had lost was read as absent

**Found by** an independent reader of [the check of reads](wrong-state-is-read.md). It was shown with the real replica over a simulated disk, and not on processes.

**How it showed.** A home loaded a state that lacked one row. After a long page across the gap, a lookup of that row answered "none" at once. An application's own `Scan` skipped the row with or without a page before it.
No write rested on this, since an entry carries all of its reads. The wallet knows which lines a ledger must have, so it refused such a read. appkit does not scan.

**Cause.** A scan had the standby check the rows that it found, and that was taken for a check of its range.

| Option | Verdict |
|---|---|
| Check a lookup in a remembered range only if it finds nothing | Enough for that case, but one more rule |
| **Remembered ranges spare only the rows of scans** | Chosen. A lookup is one key |
| A [scan key](wrong-outbox-is-paid.md) for every scan | A ledger page would search the whole write buffer, three times |
| **A scan key for `Scan`, and none for `ScanOlder`** | Chosen. The second is only for callers who know which keys to expect |

`Scan` still lists its rows too, since a standby of ee73f9b finds no fault with any scan key.

**Cost.** Until the sweep has passed its range, each `Scan` in a read waits for an entry, and is repeated twice at the home and once at the standby. The wallet's reads make none.

**Tests:** `TestNoReadTakesARowThatTheHomeHasLostForAbsent`, which failed in seven of its eight cases, and `TestAScanOfASoundStateWaitsOnlyUntilItIsSwept`.
