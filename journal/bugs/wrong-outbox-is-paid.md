# A transfer that was wrong in a loaded state was paid out

**Found** by an independent tester of [the sweep](wrong-state-is-read.md). With 25 transfers of 10 pending, one bit of each amount was flipped in a stopped store's state. In the 16 cells where that store became home, the recipient got 42.
The settlement deleted the row, so the sweep saw nothing, and all three copies of the other cell had the error.

**Cause.** The standby checked what an entry read, and the sweep's rule covered queries. Nothing covered what a machine reads as it opens and then keeps in memory, or what it reads for a batch.
The same held for the cell's own record, and for the writes that rest on the outbox in memory: a refund, a backlog's ends, the low-water mark.

## Options

| Option | Verdict |
|---|---|
| Send nothing until the sweep has passed the outbox | It sorts after the ledgers, so transfers would stall for the whole first sweep |
| Sweep the outbox first | Writes would meanwhile copy the error to the standby, or wait a round trip more at every failover |
| Check the keys of the rows that were loaded | Misses a row that the home lacks. Later messages pass it, the receiver's cursor then covers it, and the money is gone |
| **The term's first entry carries what was loaded, with each scan as one key** | Chosen |

The first three were weighed by argument, and not built.

A scan key names a range and the hash of its rows. It has no value in a state that agrees, so disputes, votes and the suspect key need no new rule, and no message changes. An earlier standby finds no such key and takes the entry.
An earlier spare would side with the home for the same reason, so its vote on one is ignored.

A batch waits for that entry, and makes one if no write has. It also waits for a check of the rows that it has just read, if they were never swept or come from a backlog.
Acknowledgements and inquiries were already held for an entry with their reads, and now follow the first entry too.

**Cost.** At each term the standby repeats the scan of the recent outbox, before it takes the first write. The first batches of a term wait one round trip of the pair, as does each batch from a backlog,
whose rows cross to the standby once more. With appkit, so does every batch until the first sweep reaches the outbox. None of this was timed.

**Not covered.** A standby that is filling or replaying checks nothing. Nothing covers a bit that flips in the process's own memory.

**Tests.** `TestNothingThatRestsOnAWrongLoadLeavesTheHome`, `TestAWrongMessageOnDiskIsNotSent` and `TestASoundOutboxDoesNotWaitForTheSweep`. The tester's case now pays 10 in all 25 cells, and outvotes the 16 homes.

## A message that goes wrong in a running home

The fix above took the sweep's word for a row outside a backlog. Reading both machines showed what that left open.

The wallet was safe. It sends recent messages from its own memory, which only a checked write or a checked load fills, and all others from a backlog.

appkit reads every batch from the state, so a short queue for a cell that is away reaches the disk and is read back. It could be sent wrong in two ways:

| Way | Fix |
|---|---|
| The stored row goes wrong after its range was swept | A row is checked unless it is still in the write buffer, where the log put it |
| A new message rewrites the last row for its link, and so copies the error. The batch reads that change before the standby has refused its entry. This held in a backlog and before the sweep too | A batch that has read a change under way waits until the entries under way are applied |

Checking every row would be simpler, but adds an entry and a round trip to each of appkit's batches. As it is, a batch waits one round trip of the pair if its rows have been flushed, or if a write under way has added to its queue. That was not timed.

`TestAMessageThatGoesWrongInARunningHomeIsNotSent` fails without either fix, on a machine that reads as appkit does. It was not shown on real processes. `TestAMessageInTheWriteBufferTakesNoEntry` keeps the usual case free.
