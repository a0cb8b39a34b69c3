# The daily limit counts by running totals

**The problem.** A backend that kept a daily limit of 1,000 by a read and `If-Match` let ten parallel holds of 800 through, since a hold does not change the version.
So the account's own cell must keep the limit. It has to be exact, cost the same on a busy day, add nothing to accounts that have none, and need no cold row.

## Options

| Option | Why not |
|---|---|
| Add up the ledger's last 24 hours for each debit | A read for each entry of the day. |
| A running total in each entry, and a search by date | No new rows, but `history.local` may be a second, and a payment would then wait for object storage. |
| Sums by hour, minute and second | Bounded, but exact only to its smallest bucket, and each debit rewrites rows that grow to hundreds of bytes. |
| One sum, from which each debit subtracts those that have dropped out | Constant on average, but the first debit after a pause pays for the whole of yesterday. |
| **A hot row for each debit, with its time and the total before it** | Chosen. |

None but the last was built. The day's sum is the present total less that in the first row that still counts. That row is remembered, and the search gallops from it, so it
grows only with the logarithm of what has dropped out since the last debit. One timer for each ledger deletes old rows, 256 at a time, and the last takes the head with it.
A row lives for 25 to 50 hours.

`BenchmarkLimitedWithdrawal`, in which each debit lets one drop out, on a shared machine and a state in a Go map:

| Debits in the day | Rows read and written | Time |
|---|---|---|
| 10 | 16 | 9.1 µs |
| 100,000 | 16 | 9.1 µs |

`TestTheDailyLimitIsExact` compares each answer with the sum of the whole ledger, also in the microsecond in which a debit drops out, and in the one before.
On a lab, one of ten parallel holds of 800 passed.

## What counts

- **Debits from before the limit was set.** Otherwise removing and setting it would give a new allowance. Setting it reads them, in one write, so it is declined past 4,000 entries:
  so many of the longest kind still fit in a log entry. With 3,992 entries, nearly all cold and in `file://` places, that took 0.9 s. Counting by timers would lift the bound, but needs an answer for debits meanwhile.
- **All open holds, and not only those of the last 24 hours.** A capture must never be declined. If old holds dropped out, a month's worth could be captured on one day, beside a full day's debits.
  Counting them all keeps one rule: holds and a day's debits never pass the limit, but by force or because it was lowered. The price is that a week's hold uses its share for a week.
- **Moves,** or money would leave a limited account through a pocket that has no limit.
- **Forced debits and returned transfers.** The sum then follows from the ledger's debits alone, so a caller and `verify` can both work it out. A fee does not count, since its payee never could have spent it.

The day goes by the entries' dates, and not by the cell's age, for the same reason. When [a wrong date falls](cluster-time.md), what was dated ahead counts for a day from then.
At first only a debit noted the fall. So a limit that misdated debits had used up allowed none, and stayed used up until the wrong date, which may be years away. A declined request and the timer now note it too.
They do not shift the day, as a debit does: after a failover the next entry may get the wrong date again, and would then seem to be years later.
Only a debit saves the search's place: a hold could otherwise move it by a clock that the next entry is behind.

A policy changes only the fields that it names. With a whole new policy each time, a token without `overdraw` could not have set a limit without taking the credit away.

## The checks

`verify` checks each debit against the credit and the limit that held at its version, and each counted row against its entry. It cannot check holds, which have no place among the versions.

So the `cards` workload does. The judge of the commerce workload bounds each event in time, which stops working when most writes make no entry and each changes what the next may do. This one searches for an order in which
a plain model gives every answer. Porcupine was considered: a general checker tries subsets of the reads that a failover holds up together, while this search takes any read as soon as it fits.
200 seeds of the simulator passed, with cold history and reads at standbys, and with 7 forces that lost writes, after which only the audit is asked. The first drill failed for a fault in the record: `"daily_limit":null` was read back as no change.
