# `cell lost` showed less than a force had lost

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| An independent tester of the operator's tools | The pair's disks were gone. The force warned of 60 lost entries, and `cell lost` then said "0 writes" and exited with 0 | It counted only up to the logs that stores had set aside. The floor was in no record or event | The force's event keeps the floor, and entries up to it count as unlisted. Until one of the old pair is heard from, the list may be short |
| An independent tester of the clients | With records of 40 KB it listed nothing, and called healthy stores silent | A page had 256 rows of any size, and passed the wire's limit | Pages end at 1 MiB too |
| The same | A lost delete, cancel, decline or opened account was neither listed nor counted | Empty values were skipped, and an entry with no row passed for listed | The table's `Deleted` gives the row. An entry that changes only what no row shows, such as a cancel or a message, is counted |
| The tester of the operator's tools | After three forces, the first one's old pair came back, set nothing aside and was refilled | A record has room for two forces | A copy that is older than both sets its whole log and its state aside. Its writes are listed as `unsure`, and a force takes it only by name |
| A review of the documented limits | Entries that every store had trimmed were only counted. So were those beneath a standby's tail | The list was made from the log alone | The command compares the state that was set aside with the cell's home |

## Where the floor is kept

A field in the record would be exact for ever, but a member of ee73f9b stops at a command that it cannot read. So it ends the force's summary, and is read back from the events. Once 8,192 later ones have pushed that out,
only the doubt about the old pair is left. No number in a command is free for it either: a snapshot may come from a member of ee73f9b, and every field that it copies from a command into an event is in use. So that ending is a stored format, which `TestStoredSummariesKeepTheirFloor` pins. A first version had that doubt stay when the pair came back with nothing more, which is the usual harmless force. So such a store now writes an empty list.

## Finding trimmed writes

| Option | Verdict |
|---|---|
| Trim nothing that the spare lacks | A dead spare would fill the log, and a force may go to a copy that is no spare |
| Read the state's history of flushes | It is only a saving, may be gone, and does not begin at the entry that was kept |
| Dump the table as the store learns of the force | Gigabytes of work in a worker's turn, and the kept rows are still unknown |
| Compare hashes of both states when asked | Chosen. No format changes, and it costs nothing until then |

Both stores give the hashes of 16,384 rows at a time, and the rows that the home lacks are then fetched. That is about 40 bytes over the network for each row of the cell. Such rows have no `mark`.

**Not covered.** A copy cannot tell two forces from more, so after two an old spare raises the same doubt. The next home's log cannot settle that: it may be trimmed, and a store with no part in the cell never sees it.
If the first table's rows can change, as appkit's do, a row that differs may have been written since, so trimmed entries stay counted. A trimmed entry that changed no row leaves no trace in the table. The first version exited with 0 after a search, and a tester lost a cancel so. Now a search always ends in 4.

That tester also had a second, harmless force hide the first one's known loss. Every force that gave up its pair is now shown until the sign-off, from the events if the record has no room (`TestALaterForceHidesNoLossThatAwaitsASignOff`, the trace `force_thrice`).

## Tests

`TestAListIsCompleteOnlyIfNothingShowsMore`, `TestOnlyTheOldPairTellsOfAForceThatCostItNothing`, `TestLargeLostWritesComeInPagesThatAMessageCanCarry`, `TestALostDeleteIsListedAndAChangeOfNoRowIsCounted`,
`TestACopyThatMissedMoreForcesThanARecordHoldsSetsItsLogAside`, `TestAStoreThatMissedAForceLeavesItsWritesUnsure`, `TestASearchOfTwoStatesFindsExactlyTheRowsThatWereLost` and the traces of forces. `TestALostWriteIsListedAfterItsEntryIsTrimmed` now runs on a lab. It used to ask a copy for an entry that it had trimmed, which no fix could give.
