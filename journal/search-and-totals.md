# A search by reference, and the totals of a cut

## The search

**The problem.** Support could find a payment only by its payer and key. A payee had to read its whole ledger.

| Option | Verdict |
|---|---|
| Rows numbered from 1 for each reference, as for refunds | A search is a few lookups at any age. But a write must find the last row, so a payee whose credits share a reference reads 2 log n rows for each, and its lane stops while no place answers |
| A numbered table, by the entry's version | It needs no lookup to write, but a search must try every 256 versions |
| **A row named by the reference and the version, and a scan** | Chosen. A write reads no earlier row, and an entry with no reference gets none |

The scan seeks in each segment and reads a piece of each cold volume, side by side. So it does not grow with the ledger, but does with the cell's age: 60 volumes after five years of monthly periods. It also waits for the standby, as any scan of history does.
The index has the newest first. A page with `after` halves its range until that has under 2,000 rows.

### Entries from before

The index of events sweeps every cell once. The same for references would read every ledger again, and write a row for each old reference whether or not anybody ever asks.
So a ledger is indexed at its first search. A query cannot write, but it can have a timer fired, and `Timer.Unset` lets it begin one. Where the old entries end needs no row: only version 2 writes a caller.

The first firing only sets a real timer. If it read entries too, a cold one would undo it, and nothing would try again. A search fires two steps itself, so a ledger of up to 2,048 warm entries is answered at once.

In a lab of the released program that was then upgraded, a ledger of 9,000 took 0.5 s. One whose entries had gone cold, in local folders, took 7 s, since a miss fetches 64 rows. The cell's other timers wait for a step's fetches.

## The totals

**The problem.** The sum of `export accounts` was 710,740 short, with no word of money in flight. Adding `in-flight` overstates it, since an unsettled transfer may have been credited already.

A whole audit of the cut would be exact, and would read all history. The report reads the accounts and the outboxes, and asks the receiver's cursor about each unsettled message. One that was handled is in transit only if it was rejected, and rejections are history.
But a message that was handled after its receiver's snapshot has any rejection in the log. So a cell's history is read only if it had handled a message by its snapshot that is still unsettled at the cut.

`TestTheTotalsOfAnyCutAreThoseOfAWholeAudit` compares the two at every step of random trades.

## Limits

- With cold history, a search reads a little of each period's volume, and so needs a place to answer.
- An account's first search indexes its entries from before the upgrade, at about 8,000 a second, and more slowly if they are cold.
