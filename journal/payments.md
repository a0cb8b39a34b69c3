# Holds, fees, refunds and freezing: the corners and the cost

[Payments](../docs/payments.md) has the rules, and [another entry](wallet-append-only.md) the rows.

## Fees changed the outbox

A message's id was its log entry's mark, so an entry could send one. A batch of 1,000 payments with fees sends 1,000, so an id gained an index. An index of 0 is left out of keys and values, so released outboxes open as they are.
The outbox became a public package at the same time, with opaque payloads and a reason in each rejection.

A fee cannot be refused without stopping the payment, so it is exempt from the limit of 25,000 pending transfers. A platform's stuck cell therefore lets the payees' outboxes grow with no bound but the traffic. They wait in backlogs, which the wallet does not read at a failover.

## Corners

| Case | Decision | Why |
|---|---|---|
| Closing while a transfer or fee is pending | Declined | A return is never refused, and a closed account gets nothing. The outbox already had each sender's pending sum, to keep room for returns |
| Room for a credit with a fee | The whole amount must fit | The fee may come back |
| A fee to the payer | Allowed | It is a cashback. Within one cell the payer's row is read again for it |
| A fee's key | The payer's, with `fee_of` to mark it | A platform can then match its fee to the order |
| A refund of a credit with a fee | Up to the whole credit | That is what the payer paid |
| A capture that is returned | The hold stays captured | A hold ends once |
| A replay of a hold | Its first result, `open` | A key's 200 never changes |
| Closing a closed account with a new key | `account_closed` | One rule for every write to it |
| `null` or `""` in an optional field | 400 | An unset variable in `hold` or `refund_of` would otherwise make a plain payment, past the limit that the caller asked for |
| `"override":false` | As if absent | It is a true value of the field |

## The audit of each currency

Comparing each pair of cells in each currency would multiply a cell's summary by the number of currencies. So pairs are compared in total, as before, and each currency's money is checked over the whole cluster.
Its money in flight is counted apart from the ledgers: messages that their receiver has not reached, plus rejections, less returns. Debits less credits would have balanced whatever was converted.

## Cost to a request that uses none of it

`go test -bench . -cpu 1 ./wallet ./wallet/service`, 25 alternating runs on a machine that was busy with other work. Times are in ns, least and median.

| | 37f6551 | de2cb552 |
|---|---|---|
| Balance, in the machine | 187, 273 | 212, 286 |
| Balance, parsed and rendered | 241, 348 | 309, 513 |
| Deposit, in the machine | 425, 804 | 543, 696 |
| Transfer, in both machines | 1,804, 2,996 | 2,227, 3,436 |
| Transfer, parsed and rendered | 1,262, 1,690 | 1,130, 2,105 |
| Page of 20, parsed and rendered | 5,332, 8,334 | 5,174, 8,662 |

Reads, puts and bytes written are the same. So a balance costs 0.1 to 0.2 µs more, and a transfer 0.3 to 0.9, where the mean request at peak takes 60 to 70 µs of the servers: at most 1.5%. An account's answer has about 55 more bytes.
The first form held the account by pointer beside its holds, which moved it to the heap: one more allocation for each payment.

### End to end

107387ef, the commit before the features, ran beside e06019d5 with the later changes to their path (de2cb552, 3af29dd8). Each had half of a quiet 32-core machine at the same time, and the halves were swapped after each run.
The command was `bench --users 200000 --entries 400000 --stores 1 --gateways 1 --rate 60000 --warmup 4s --duration 15s --cut none --seed 7`. Every run passed the check.

| Server CPU per request, µs | Six runs | Mean | Gateways | Stores |
|---|---|---|---|---|
| Before | 127.0, 126.7, 124.5, 126.0, 122.6, 126.2 | 125.5 | 56.4 | 63.5 |
| After | 128.4, 124.8, 126.4, 124.4, 125.3, 124.0 | 125.6 | 57.1 | 62.9 |

One half of the machine was about 2 µs dearer than the other, which is why a single pair can show 2.2% either way. Each two runs with swapped halves differ by 0.3 µs at most.
The gateways' 0.7 µs showed in every run. That is 0.6% here, and would be 1.2% of the 60 µs that a request costs at peak.

## A million open holds

Opening a cell reads no hold, which a test asserts. One lab of de2cb552 on three cores had site c cut three times, before and after 50,000 accounts each made 20 holds.
The command was `bench --users 5000 --rate 300 --probe-every 1s --cut c --cuts 3`, so each figure includes up to a second of waiting for a probe.

| | Slowest cell's outage, s | Peak memory of a store, MiB | Stores' CPU per request, ms |
|---|---|---|---|
| No holds | 1.36, 1.27, 1.33 | 80 | 2.5 |
| A million | 1.41, 1.28, 1.26 | 605 | 3.9 |

No request failed, and `verify` found all the holds. The rise in CPU is 0.4 of a core over five stores, in one run, and its cause was not looked for. That commit did not yet keep all hot rows in memory.

It was timed again on 6dc728f0, which does, on 32 cores: `bench --users 50000 --rate 20000 --cut c`, with probes every 100 ms, on new labs with and without the holds in turn.

| | Slowest cell's outage, s | Peak memory of a store, MiB |
|---|---|---|
| No holds | 0.84\*, 0.60\*, 0.50, 0.47 | 132 to 141 |
| A million | 0.54\*, 0.55†, 0.48, 0.49 | 494 to 508 |

\* Other tenants crowded the host. The first lab with holds had 998,877. † The leader was at the lost site.

No request failed, and every run passed the check. With all five sites on two cores of a busy machine, the slowest cell took 0.50, 0.44 and 0.55 s without holds, and 0.59, 0.53 and 0.52 with them; in the last run site c had only 26 homes.
So holds may cost up to 0.1 s where stores are starved of CPU. Our guess is that new standbys load them meanwhile.

## Built from the manual

A model that had not written the wallet wrote a shop's program from the pages on payments and the API. It had seen only the code that the tour passes through. The program keeps no state, takes its keys from the job, and starts from the top when it is run again.

| Flow | Requests |
|---|---|
| A card payment | hold, capture of a part, release |
| An order | payment with a fee, finding the credit in a shared shop's ledger, a refund of 600, a refund of 401 that must be declined |
| A closing | freeze, list the holds, release, read, pay out, close. Payments kept arriving, and one of the account's own was returned |

For each of those 13 steps, 16 programs were killed there: half with the request sent and unanswered, and half just after the answer. A site was killed at the same moment, each of the five in turn, and stayed down while they ran again.
On 6dc728f0 all 208 finished. Every payer's, shop's and platform's balance was exact, nothing stayed held, each closed account had paid out all that reached it, and `verify` was sound. The manual lacked nothing that the program needed.

## Details

- A fee's entries show the payer's key, and take none of the payee's. They have `fee_of`, the version of the payee's credit. Fees do not count towards the limit on pending transfers, so a platform's stuck cell stops no payment.
- A refund that is returned does not count towards its credit's amount. A forced debit can take `available` down to -(2^53 - 1).
