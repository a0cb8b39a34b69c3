# A feed cut a whole row off a file that was saved without a last line end

**Found by** an independent tester of the clients. After a force, the manual has the user take rows out of the feed's file. One script saved it without a last line end. The next run removed the last row in silence, and it never came again.

**Cause.** In a file that had been changed, whatever followed the last line end was taken for [a torn row](feed-false-rows.md), which is given again.

| Option | Verdict |
|---|---|
| Keep a last line that has every column | A CSV row that is torn within a number, or between two quotes, has them too |
| Always stop at such a line | Asks a person where the feed can know |
| Take a cut that is begun and not finished for a sign of tearing | The stop after a force leaves just that |
| **Note in the cursor whether rows were being written** | Chosen. If none were, a line with every column is ended. If some were, the feed exits with 1 and says what to do |

**Cost.** One field in the cursor, and no further save. A feed that is killed within a row's last column, in a file that was rotated during that pass, may now stop and ask.

**Tests:** `TestFeedKeepsTheLastRowOfAFileThatWasSavedWithoutALineEnd` and `TestFeedThatWasWritingStopsAtALastLineThatMayBeTornOrWhole`, which both failed.

## A zero byte

The same tester suspected a second way, and a test showed it. A file that was changed in place is read from its start, and a zero byte was taken for a block that a power loss had left.
An appkit record's name can hold one, which CSV does not escape, and up to 1 MiB of whole rows after it were cut off. Escaping it would change the names that readers already have.
The byte is now text if the feed was at rest. Otherwise, if rows follow it, the feed exits with 1 and cuts nothing (`TestFeedCutsNoRowOffAnEditedFileForAZeroByteInItsText`).

## Rows in another spelling

A tester of that fix saved the file with a CSV library, which quotes only where it must. The last row did not look whole, and was cut off. So was one with a line break in its text, a semicolon or an added column.

The burden of proof was the wrong way round. A feed that was at rest now cuts nothing off a changed file: it ends the line, or exits with 1 if a quote is open. Any other cuts only the start of a row in its own spelling, and otherwise exits with 1.
The deletes after a gap were written while the cursor said "at rest"; it is now saved first.

To give every row again after any cut would need no judgement, but takes hours and does not repeat deletes. To stop at every stump would make a kill after a rotation a job for a person.

What a feed that was interrupted cannot tell is a last row that someone saved in its own spelling, with fewer columns and no line end: that is byte for byte a torn one.

**Cost.** A replaced file without a last line end is read once from its start.

**Tests:** `TestFeedCutsNoRowOffAFileThatAnotherProgramSaved` and `TestFeedKeepsAnUnendedLastRowOfSeveralLines`, which both failed. Two older tests tore a changed file under a cursor at rest, which no kill leaves. They now use an interrupted cursor.

A CSV file in which ee73f9b left a quote open, by joining a row to a torn one, has no sound last row. An independent tester found that the feed now stops there, where it had cut the last line. It cannot tell that from a value of several lines, so it still stops, and names the byte at which the open row starts.
