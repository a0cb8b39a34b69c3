# A wallet whose history never changes

A row that is never rewritten cannot be stale, so a copy can serve it without an audit, and can later seal it in a segment. All other rows are loaded and audited at each start, and so must not grow with history.
37f6551 broke this in one place: a return set a flag in its idempotency key's row. Refunds and holds would each have added more. This entry has the layouts that avoid it.

## Returns

A return is a row under the debit's version. The key would not do: a fee has the payer's key, which the payee may also have used.

The first form, in 4e3647b1, looked for that row at every query of a settled transfer. Then it turned out that a query which finds no append-only row must wait for the standby, in case the row was lost.
That would have put a round trip on the usual answer, `completed`. Now the account, which is hot, has the highest version that was ever returned. Only a completed transfer older than that looks in vain.

## Refunds

Each credit needs its total of refunds, for ever, and a write can only read by exact key.

| Option | Why not |
|---|---|
| One row that changes | It would be hot, and there is one for each order that was ever refunded |
| Search the ledger from the credit onwards | A shop's ledger has millions of entries |
| Each refund points to the one before | The newest must be found, which takes a row that changes |
| **Rows numbered from 1, each with the new total** | Chosen. The last is found by doubling and halving: one read for a first refund, and about 2 log n later. A returned refund adds a row with a lower total |

## Holds

The making of a hold is its key's row, and its end is another append-only row. While it is open it is also in one hot row for its account, and has a timer.
A row for each open hold would be cheaper to change, but a write cannot scan, and it must find the holds that are past their deadline. With 100 holds and the longest names the shared row has 27 KB.

A deadline can pass before its timer fires. A write then ends the hold itself, so it is judged alike either way. A read goes by the rows alone. Working out expiry from the age looked simpler, but a move can take the age back, and an expired hold would then reopen.

## Old rows

A value's new fields are an optional last part, written only if one is set. So nothing is migrated, and a plain payment writes the same bytes as before. A request is compared with its key's first one field by field, so an absent field matches.
The test opens two states that 37f6551 wrote, with a backlog, a flagged return and a rejection that was not yet acknowledged.

## Exports

`accounts` and `entries` must keep their columns. New tables were chosen over a flag for columns, since a feed's cursor already refuses another table, and would have had to learn to refuse other columns.
`cell lost` lists an application's first table, and a lost freeze makes no entry. Hence `activity`. Its other rows have an amount of 0, so that a sum of lost amounts stays right.
It has no common prefix, so the search of a trimmed copy now reads the whole state, and not only the ledgers.
