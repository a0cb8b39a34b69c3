# A pocket is a ledger with a longer name

**The problem.** A user's two accounts landed in different cells. During moves between them, 84 of 351 reads of both added up to 0 in place of 1,000.

## Options

- **Ids that share a cell by a tag,** as in `{ann}/usd`. That would move stored accounts whose ids look so.
- **Balances within the account's row.** Each payment would rewrite them all, and holds, refunds, statements and pages would each need a second form.
- **A ledger named account, 0x1e, pocket.** Chosen. No id can have that byte. The machine joins the names as it admits a command, as it does a tenant and a key, and every table, timer and message then works unchanged.

Keys stay under the account, and each says which ledger it was used on. The status is copied to every pocket, so that a credit still reads one row; the price is a limit of 100 pockets, which a freeze writes together.
A frozen account may open a pocket: that request has no key, so a refusal that a thaw could undo would not speak for its other attempts.

A pocket that stated no currency first got the cluster's default. In an account in dollars, the plain `PUT` so made one that no plain move could reach, and that could be neither changed nor removed. It now gets the account's.

On a lab, 1,366 reads from all five sites during 60 moves each added up to 1,000.

## What readers of the release see

`activity` first had the pockets' rows, with a further column. A reader that knows an entry by account and version would have taken them for duplicates. So they are in `activity-full`, which gives the events, and in two tables of their own.
`in-flight` does have them, since a restore must list every transfer, and its rows are known by key. The account's own side of a move has to be in its ledger, so such a reader meets two new kinds once moves are used.
The replay of a change of status from before version 2 has no `spendable`, and so keeps its bytes.

## The cost to a plain transfer

`BenchmarkTransfer` with the wallet token covers both cells' calls of the wallet, and nothing of the store. It was run alternately on a shared machine.

| | Bytes written | Allocations | Best and median of eight |
|---|---|---|---|
| Before payments to several payees | 271 | 16 | 7.09 and 7.39 µs |
| With those (58785800) | 271 | 16 | 7.21 and 7.62 µs |
| With search, policies and pockets too (b81d7338) | 271 | 16 | 7.36 and 7.94 µs |

No row, message or command of a plain transfer has changed. The wallet's part takes 0.15 to 0.3 µs more for the last step, where runs of one program differ by 2 µs. The profile has it spread over larger structures and the search for 0x1e.
The first version (ed8819f9) cost 0.3 to 0.8 µs and an allocation: a change of status kept a pointer to the account, which so went to the heap in every write. An account's JSON has grown by `spendable`, and each event by seven columns.

## After a restore

A cut from the middle of the `cards` workload had 17 transfers in flight. Restored, it gave the same total in each currency in `verify` as `export totals` had.

`resend` treats a pocket as one more account. A policy goes between the payments where its answer's version puts it. A hold has no version, and goes as late as it can, when a forced debit or a lower limit may have left no room.
The first version then lost its captures too: 9 of 600 random histories ended with a wrong balance. Forcing those under keys of its own still left a finding in 55, and the test allowed that.
On a lab with complete files, 3 of 120 ledgers kept an advance that nobody had spent, and 3 lacked holds: the advance was for a hold, and an account in debt could not repay it.
Adjustments had a fault of their own. One that lowered a hold came only with its capture or at the end, after the payments that had used what it freed.

| Option | Why not |
|---|---|
| A version in a hold's answer | The best order, but a new field that every caller must log, and releases would need one too. |
| The order of the files | Forced debits and policies usually come from another service's file. |
| An advance that is withdrawn at once, by force | Two entries, of which one counts toward the daily limit. Nor does it pass that limit. |
| **Waive the policy for that one request** | Chosen. It makes no entry, and the hold and its captures keep their keys. |

Only a ledger whose lines have a forced debit, a policy or an adjustment gets waivers. Each shows as three `policy_set` events, and a later run ends one that was interrupted.
Two runs at once first left an older policy in 4 of 80 histories: the slower began a waiver for a hold that the other had long placed. Both now take the same keys for it.
A hold is also kept as low as its adjustments allow. The test now allows no difference in any balance, hold or policy, and interrupts the first run.
A partial capture that was returned is sent again, and corrected if it now completes, since nothing else would lower its hold.
