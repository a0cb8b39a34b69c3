# The repair of a backlog dropped the empty messages at its head

**Found by** an independent tester of applications, by reading.

**How it showed.** In a test: of a backlog that 7952cbfe had stored, the empty messages before the first stored one were neither delivered nor rejected.

**Cause.** Neither they nor settled messages have rows, and the repair took both for settled.

**Fix.** Settling deletes a message's link, so the repair follows the links back from the last message.

I first took the last message to be always unsettled. It is not: a `Send` in `giveBack` could start a backlog that the same `Settle` emptied, and leave its row. So a last message with no row and no link to it is still dropped. It may be an empty one, which that release lost at any move; to send it could give a settled one back twice.

**Cost.** None for a sound backlog.

**Tests.** `TestEmptyMessagesWithNoRowsArriveFromTheHeadOfABacklog`, and the count in `TestABacklogThatNamesSettledMessagesOpens`.
