# Large entries and backlogs stopped healthy cells

An independent tester of the clients found five cases on ee73f9b. Most needed no fault, and `status` said that all 256 cells served.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After 120,000 transfers drained, their cell refused every write for good | Settlements had no bound. Past 12 MiB, unapplied entries left the cache and came back without their reads, which stayed in `unappliedBytes` | They stay in the cache. Settlements are bounded, and a home has 1 MiB of backlogs on the way | `TestAFloodOfSettlementsLeavesTheCellTakingWrites`, `TestBacklogsDrainNoFasterThanThePairCommits` |
| A receiver that read 100 KB stopped its cell | Each read was copied into the entry, which outgrew a message | A key is listed once. An entry over 7 MiB is undone and refused. The kit ends a batch at 1 MiB | `TestWhatIsTooLargeForAMessageIsRefusedAndLeavesNoTrace`, `TestReceiversThatReadMuchAreAllRun` |
| 200 replies were never delivered | They became one group, with one budget | Each message has its own, and the cursor can rest within a group | `TestHowMessagesAreGroupedDoesNotDecideWhetherTheyArrive`, `TestGroupsThatTheReleasedVersionLeftAreDelivered` |
| Ten bytes to 23 ids stopped a cell | Linking a group rewrote the one before | A large group is followed by an empty one | `TestASmallWriteDoesNotCopyTheMessagesThatWait` |
| A card with 100 expired holds refused every write | Each rewrite of one record counted | Its last value counts | `TestOnlyARecordsLastValueCountsAndReadsAreBounded` |

A tester of the core later showed that about 69 large settlements in one turn ended the store, as one record of the log passed 64 MiB. The bound on settlements mends that. Entries are now also written 256 KiB at a time,
since reading any entry back decodes its whole record (`TestABurstOfSettlementsIsBoundedAndWrittenInSmallRecords`). A crash may keep only the first records, as it could the first Appends.

In the first tester's cases the longest time with no write went from "for good" to 1 s.

The simulator could not have found the first: its disk kept an entry's reads, which the real one drops. It drops them now, and every run ends by demanding that the counts of bytes and callers are zero.
A home also reports how long it has had no room, whatever the cause, and from 5 s `status` calls the cell closed.

## Choices

- **Reads past the limit** could have gone unchecked, or as hashes. The first weakens the standby's check, and a standby of ee73f9b would dispute the second. So the call is refused.
- **The limit** is as near the wire's 8 MiB as an Append allows, so that nearly all that worked still does.
- **The leak** could have been closed by keeping each entry's size. That was built first, and removed: an evicted entry would still have reached the standby unchecked, and a dispute could not have begun on it.
- **Links in records of their own** are the plain cure for the rewriting, but ee73f9b would fail on such a queue after a failover. It passes over the empty group, whose mark is of epoch zero.
- **A cursor within a group** is longer, so ee73f9b refuses it rather than run messages twice. The kit ends a batch between groups when it can.
- **Messages within a cell** ran in their sender's entry and budget, so where an id happened to live decided whether they could run. They now go through the outbox: 0.7 s in a lab for a message and its reply.

A write that would have to rewrite over 6 MiB of the large groups that ee73f9b left gets 429 until they are delivered.
