# `verify` said `sound` of a spare that it had not read

**Found by** an independent tester of the storage. Long after a drain had given a cell a new spare, that spare was damaged and cut off from its home. `verify CELL` read two copies and exited 0.

**Cause.** A spare counted as "being filled" whenever it was not current and its cell's last change had been a planned one. Such copies were listed, and left out of the verdict. So was any copy that a
move dropped during the run. The time limit was the smaller mistake: even a real move hid a copy.

| Option | Outcome |
|---|---|
| Put a time limit on "being filled" | Cures the case shown. A run in the middle of a drain still says `sound` of unread copies |
| Call every such run `partial` | True, but a scheduled `verify` would fail whenever a cell is being moved for balance |
| Run the whole of it again | Under a long drain some cell is always moving |
| **Wait for those cells' moves, and read just them again** | Chosen |

The books stay those of the first instant; only the comparison of copies is repeated, up to five times. The wait ends after 10 s without a new epoch or a fetched byte, or after 10 minutes,
and the verdict is then `partial`. The controller no longer calls a spare "being filled" if it is silent or unsound, so that case is `partial` at once.

**Cost.** A run during a move takes as long as that move. `status --json` gives each copy's `fetched`.

**Tests.** `TestASpareThatAMoveIsFillingIsReadOnceItIsWhole`, and `TestOnlyARunThatReadEveryCopyIsSound`, which replaces a test that expected `sound` with a copy unread.
