# The independent record of version 2

**On 0651988d, 2.79 million recorded attempts through 275 faults showed no lost write and no wrong answer.**

The tester was a model that wrote none of Cellgate. It listed the promises of the brief and the manual, recorded every request and answer while a lab's nodes failed, and checked the record against each promise.
It extended the rig of [an earlier tester](testers.md), which is kept outside the project. The rig uses the HTTP API and the commands, and shares no code with Cellgate's checker. Only the named tokens came from the lab's Go package, since `lab up` has no flag for them.

## The promises, and what checks each

Two loads run together. The first has deposits, transfers, fees, refunds, holds and closures. Its checker gives each change a window in time, which answers narrow, and fails if one is empty.
The second has the newer payments, on accounts with two pockets. Its checker searches for one order of each account's steps in which a sequential model, written from [Payments](../docs/payments.md), gives every answer.

| Promise | Check |
|---|---|
| No acknowledged write is lost, and a refused one is never applied | Every ledger is read at the end. Each answer must be in it, and each entry must come from an attempt that was not refused |
| One site writes in each epoch, and stale writes are refused | One `Cellgate-Site` for each cell and epoch. No epoch goes back, and no entry comes from a stale stamp |
| Reads are linearizable, at a home or a standby | Both checkers. Twelve accounts are also written and read at every gateway, without waiting for any answer |
| Writes resume within 30 s | Each cell gets a write about every second. The 30 s count once at most one site has a fault, or from the start of a lasting loss |
| With two standbys, any two sites may be lost | The same checks, with pairs of sites killed, cut off, paused and wiped |
| A key applies once, and belongs to its tenant | Repeats, altered repeats, cancels and lookups race, also under one key in three tenants. An entry's `caller` must be that of an attempt that could have made it |
| A token stays within its `accounts` | 403 exactly when the path is outside them, and no other account's events |
| Cold history gives the same answers, or an error | Rows go cold after 2 to 5 s, and are then paged, replayed, refunded and searched. No balance may get `history_unavailable` |
| Events come once, in order, and only if committed | Eight readers change gateways and limits, ask for subsets of their cells, and drop pages. Each must get exactly the record's rows. An empty page must leave out nothing acknowledged |
| `Cellgate-Wait: settled` tells the truth | Its ending must be the final one, and every later read of the payee must show the credit |
| `all` pays every leg or none, and `each` ends every leg once | Each leg is matched with its debit and its credit or return. Each failure needs a cause |
| Pockets, moves, credit, daily limits, adjusted and repeated captures, forced debits | The model must give each success and decline, and each `held` and `spendable`. Five holds at a time race for what a limit leaves |
| A search gives exactly the entries with that reference | The model, at the version where the search falls |
| Money is conserved in each currency | The final balances equal what was paid in, less what was paid out. `export totals` must equal the rows of its cut |
| Exports, feeds and restores are true cuts | No effect lacks its cause, and each cell's part is one moment of that cell |

## The checks can fail

- A passing record was doctored in 83 ways, such as a standby's read one write behind, two events swapped, and an `all` with one leg missing. The checker named the right rule each time.
  The first try missed two. One was a badly chosen case, and the other showed that a payment's `Cellgate-Transfer` header went unchecked.
- Two faulty programs were run under the profile for reads. One lacked the standby's lease (`standby-lease`), and the checker found 22 violations in 50 s of faults. The other ignored pending writes (`touched-key`), and it found 833 in 15 s.

## The runs on 0651988d

Each run had a fresh seed. All ran on five AMD EPYC vCPUs, and most shared them with a second lab or the checker, so the times are no benchmark. Unless noted, a lab had five sites and one standby.

| Profile | Attempts | Faults | Longest without a write, s |
|---|---|---|---|
| Reads: standbys paused, cut off and replaced | 164,989 | 36 | 5.7 |
| The same with two standbys and routers | 139,513 | 33 | 7.3 |
| Two standbys: two sites wiped, or losing power | 238,436 | 3 | 6.3 |
| Two standbys: two sites lost for 34 s | 249,014 | 2 | 9.1 |
| One site lost for 34 s | 188,478 | 2 | 7.0 |
| Two sites lost for 12 to 20 s, in two runs | 431,734 | 10 | 20.6 |
| Cold history: folders unmounted, objects spoilt | 176,121 | 32 | 12.0 |
| Cold history: MinIO hangs | 176,809 | 27 | 12.9 |
| Power losses that drop unsynced data, three of them of every node | 147,890 | 28 | 30.8 |
| Three sites: empty and old disks | 202,927 | 10 | 7.3 |
| `standbys` changed, a drain, an evacuation, surges | 145,413 | 18 | 8.8 |
| Four sites with TLS: a backup and a restore | 114,674 | 10 | 5.8 |
| Only planned moves, and then a restore under faults | 135,985 | 2 | 2.8 |
| Mixed: two standbys, cold history and a backup | 280,093 | 62 | 14.0 |

The runs also had 274 planned moves. They held 99,481 answers from standbys, 1.12 million delivered events, 18,895 payments to several payees, 9,729 moves between pockets, 5,557 partial captures, 1,958 forced debits, 18,919 declines for a daily limit and 27,899 searches.
No node exited unasked. The 30.8 s were in a run whose faults overlapped, with all nodes losing power twice in 12 s, and so are outside the promise.

Another 5.54 million attempts, in 20 runs on 068a7675, bd7142fa and 8c60de7e, found no loss or wrong answer either. One of those power runs had a gap of 33.8 s.

## What was found

Three early runs failed the checker. In these cases its model was wrong, and was corrected:

- A `move_in` carries its request's `to_amount` and `override`.
- A payee in the payer's own cell is dealt with inside the request. So a returned leg of `each` can lie between its debits in the ledger, and an `all` can answer `pending` with the version that follows its debits.
- After a restore, a transfer whose payee cannot take it stays in doubt, as the manual says.

Two things were seen, and neither is a wrong answer:

- **`history_unavailable` also comes while every place is up,** if the caller's time-out is a few milliseconds, or 2,000 reads of cold rows come at once. One run's final reading got it 561 times. Retries succeeded.
- **Two runs with only planned moves had 25 and 2 requests refused with 429,** while other work filled the cores. The run on 0651988d had the cores to itself, and failed none.

## What it does not cover

- Forces, `recover`, partial restores, `resend`, and so `cursor_withdrawn`. Pockets and the newer payments were not read back after a restore.
- Upgrades, rollouts, `apply`, regions, quarantine, encryption, `relay`, tokens' rates and expiry, the Go client and other applications.
- Wrong wall clocks or clocks' rates, full disks, and damage to a store's files.
- Real machines, a real network, full size, seeded histories, and any load of over 140 s. So nothing leaves the daily limit's 24 hours.
- An `all` that fails because a payee is silent came only twice on 0651988d, and 12 times in two earlier runs. Payments had at most 60 legs.
- For an account with pockets, the model accepts any `account_not_empty`, since no request shows that it has agreed to a payment.
