# After a restore, a page of a long ledger was refused

**Found** by a tester, in a store's log: after a restore it said that a row of one ledger was missing. The page got 503, and the copy audited itself. No answer was wrong, and a later retry succeeded.
With 600 seeded users, 200,000 entries and 32 MiB, one cell showed it in each of three runs, one of them on d6b103ec.

**Cause.** A page asks the write buffers for its newest entries by key, and scans the segments for the rest. That assumes that entries are written oldest first.
A restore loads rows in order of key, which is newest first. If the cell's last flush came in the middle of a ledger, its oldest entries were in the buffer, where the page no longer looked. That lasted until the next flush.

| Option | Verdict |
|---|---|
| Flush every copy at the end of a restore | A copy that restarts or catches up replays the same log, so each would need the rule |
| Go back to the buffers whenever the scan stops short | Needs a rule for when to give up, as a flush can come between the two |
| **Make an ordinary scan before calling an entry missing** | Chosen. It is right however the layers lie, and costs only a page that would have failed |

**Test.** `TestPagesAreTheSameWhereverTheLayersMeet` now also has the newest entries in the older layer.
