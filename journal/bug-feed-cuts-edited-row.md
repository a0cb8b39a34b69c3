# A feed cut a whole row off a file that was saved without a last line end

**Found by** an independent tester of the clients. After a force, the manual has the user take rows out of the feed's file. One script saved it without a last line end. The next run removed the last row in silence, and it never came again.

**Cause.** In a file that had been changed, whatever followed the last line end was taken for [a torn row](bug-feed-false-rows.md), which is given again.

| Option | Verdict |
|---|---|
| Keep a last line that has every column | A CSV row that is torn within a number, or between two quotes, has them too |
| Always stop at such a line | Asks a person where the feed can know |
| Take a cut that is begun and not finished for a sign of tearing | The stop after a force leaves just that |
| **Note in the cursor whether rows were being written** | Chosen. If none were, a line with every column is ended. If some were, the feed exits with 1 and says what to do |

A line that lacks a column is cut off as before. So is the last line of a CSV row with a line break in it, which neither the wallet's values nor appkit's can hold.

**Cost.** One field in the cursor, and no further save.

**Tests:** `TestFeedKeepsTheLastRowOfAFileThatWasSavedWithoutALineEnd` and `TestFeedThatWasWritingStopsAtALastLineThatMayBeTornOrWhole`, which both failed.
