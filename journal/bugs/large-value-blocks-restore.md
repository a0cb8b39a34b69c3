# One large value made every cut unrestorable

**Found by** an independent tester of the clients and connectors, on be58afb.

**How it showed.** An application on the plain interface grew one value to 4,040,000 bytes, well within its 7 MiB. `backup status` passed. `restore` failed after a minute with "the body is not a step of a restore", each time,
and left all cells closed.

**Cause.** A member took at most 4 MiB for a step, and the command added a value of any size to up to 512 KiB of others. The limit on entries had come later, and was not carried to this path.

**Fix.** A member takes a step as large as a message, and a large value goes in a step of its own. Splitting values between steps was rejected by argument: it needs a new step on the wire, and every value already fits an entry.

Reading the rest of the path for the same mistake found four more:

| Limit | What large values did | Now |
|---|---|---|
| A member queues 16 MiB for a store | Several large steps at once would be dropped, and time out | Steps share 8 MiB beyond their usual size |
| An object of over 256 MiB is not read | A bundle took at least one entry of each cell, so 37 cells with the largest entries made one that no check could pass | A full bundle ends, and the cells that have waited longest go first in the next |
| A feed looked back 1 MiB for the start of a torn row, in a file that had been replaced | The part of a longer row stayed, as a false row | It looks back as far as the longest row |
| An abandoned restore is wiped 4,096 keys at a time | Keys of over 2 KiB would make an entry that the wire cannot carry | Also at most 512 KiB, and one key |

**Cost.** The largest values are restored one at a time, and a backup that catches up writes more, smaller bundles.

**Tests.** `TestLargestValuesAreRestoredAndBackedUpAgain`, `TestLargeEntriesOfManyCellsDoNotShareABundle`, `TestFeedTakesBackPartOfALargeRowInAFileThatWasReplaced`. The wipe's limit has none.
