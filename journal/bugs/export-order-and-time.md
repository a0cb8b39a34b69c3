# Exports in the wrong order, and `--at` too early

Found by an independent tester of the backups.

**A restored cluster that continued its own archive exported every ledger backwards.** The restore's loads are log entries in the order of keys, and an export takes a log to be in the order of writing.
The uploader now begins the log again at any entry of a restore, so the cell gets a snapshot. Refusing the place would have left the same hole for any other way in. Cuts that ee73f9b wrote
in this way have every row, and stay out of order. Test: `TestRestoreStartsANewSnapshot`.

**`--at` passed over a cut that had no write after the time.** A manifest was named by the latest mark of any head, and while one upload was slow the others ran 25 cuts ahead.

The first fix had each member remember the time of every reported head. It had to forget those when a cell's epoch changed, since a force marks the same cuts again later, and the tester's case still failed
once on a busy machine. The leader's check reads the bundles anyway, so it now takes the marks from there, which is exact. It costs two numbers in a manifest. Test: `TestCutIsTimedByItsOwnMarks`.
