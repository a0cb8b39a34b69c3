# A feed cut a whole row off a file that was saved without a last line end

**Found by** an independent tester of the clients. After a force, the manual has the user take rows out of the feed's file. One script saved it without a last line end. The next run removed the last row in silence, and it never came again.

**Cause.** In a file that had been changed, whatever followed the last line end was taken for [a torn row](bug-feed-false-rows.md), which is given again.

| Option | Verdict |
|---|---|
| Keep a last line that has every column | A CSV row that is torn within a number, or between two quotes, has them too |
| Always stop at such a line | Asks a person where the feed can know |
| Take a cut that is begun and not finished for a sign of tearing | The stop after a force leaves just that |
| **Note in the cursor whether rows were being written** | Chosen. If none were, a line with every column is ended. If some were, the feed exits with 1 and says what to do |

A line that lacks a column is cut off as before.

**Cost.** One field in the cursor, and no further save. A feed that is killed within a row's last column, in a file that was rotated during that pass, may now stop and ask.

**Tests:** `TestFeedKeepsTheLastRowOfAFileThatWasSavedWithoutALineEnd` and `TestFeedThatWasWritingStopsAtALastLineThatMayBeTornOrWhole`, which both failed.

## A zero byte

The same tester suspected a second way, and a test showed it. A file that was changed in place is read from its start, and a zero byte was taken for a block that a power loss had left.
An appkit record's name can hold one, which CSV does not escape, and up to 1 MiB of whole rows after it were cut off. Escaping it would change the names that readers already have.
The byte is now text if the feed was at rest. Otherwise, if rows follow it, the feed exits with 1 and cuts nothing (`TestFeedCutsNoRowOffAnEditedFileForAZeroByteInItsText`).

## Still open

A last CSV row with a line break in its text is judged by its last line alone, and so is still taken for torn. The wallet has no such row, but an appkit record's name can hold a line break.
Judging the whole row would keep one that is torn between two quotes, which `TestFeedGoesOnInAFileThatWasTruncatedAndHasGrownAgain` forbids. That was reasoned, and not built.
`TestFeedKeepsAnUnendedLastRowOfSeveralLines` is expected to fail.
