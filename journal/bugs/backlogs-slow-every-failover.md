# Each opening of a cell sent its backlogs' first messages to the standby

**Found by** an independent tester of the fix for a `Send` in `giveBack`, which caused it. No release has it.

**How it showed.** A cell had a message of 1 MB waiting for each of 25 stuck cells. On links of 10 Mbit/s, a move left it without writes for over 70 s, against 0.3 s.

**Cause.** `Open` looked for a flawed backlog with a `Get` of its first message. The standby checks all that a Machine gets as it opens, ahead of any write.

**Fix.** A backlog's row now says, in a number that 7952cbfe ignores and stores as 0, that it cannot have the flaw. For any other row, `Open` gets the first message's link, a few bytes that are deleted with the message. A backlog of one has no link, so that message is scanned, and a scan travels as a sum. Scanning for every backlog would be simpler, but each scan costs as much as the state's unflushed changes.

The first attempt had no such number. It scanned 10 MB in `TestAFailoverReadsLittleHoweverLargeTheMessagesThatWait`, which allows 2 MB.

**Cost.** Nine bytes in each row, and one scan at an opening for each backlog of a single message that an earlier release stored.

**Test.** `TestOpenGetsNoMessageOfABacklog`.
