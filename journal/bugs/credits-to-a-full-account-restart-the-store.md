# Credits to a nearly full account restarted store after store

**Found by** two testers, models that had not written the code, on 068a7675.

**How it showed.** A treasury within 10^12 of the limit was paid 1,000 legs while its cell had 100,000 messages in memory. Each such payment, or its acknowledgement, was taken for a runaway. Then the cell refused all payments, or two cells' transfers stopped, until an operator acted.

**Cause.** A credit must leave room for what its account may get back. A shortcut compared that room with a rounded sum of all the cell's messages. Past it, each credit walked them all: 2,000 walks in one call. A close had no shortcut, and walked them for each pocket.

| Option | Verdict |
|---|---|
| A stored sum for each sender | A row more in each transfer's two entries, which a home of 068a7675 would not keep up |
| Keep the shortcut, and build a map when it first fails | Nothing on the usual path, but two ways to one answer, and the rare one is the untested one |
| **A map in memory, which `Open` fills and an undo takes back** | Chosen. With the backlogs' row, what an account is owed is two lookups |

**Fix.** That map. `OwedAbove`, its lots and the walk are gone. [A payment's work](../payment-work.md#a-plain-transfer) has what it costs a transfer.

**Tests.** `TestOwedIsExactWhateverOthersAreOwed`, `TestAnUndoTakesBackWhatIsOwedAndCharged`, and `TestWhatIsOwedIsFoundWithNoWalk`, which takes the messages away before it asks.
