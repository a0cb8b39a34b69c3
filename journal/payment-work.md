# Admitting a payment for all its work

**The problem.** A payment of 1,000 legs is accepted in a few milliseconds. Its asks, decision, credits and releases take about 100 more, at every store, and none of that can be refused. Overload control saw only the first part. One payer [shut out its cell-mates](bugs/one-payroll-shuts-out-cell-mates.md), and many [collapsed the cluster](bugs/payroll-surge-collapses-stores.md).

## A payer's share

| Option | Verdict |
|---|---|
| A stored count of each payer's unsettled legs | A home of 068a7675 would not keep it up, so it could stay high for good. Legs for one stuck cell would also, in time, stop all of a payer's payments |
| Count only its messages | A poll with one slow payee counts as one, and has 1,000 credits to come |
| **Count in memory its polls' legs, and its credits and releases, but for those in a stuck queue** | Chosen. It needs no format, and is right before `finalize` |

The bound is 5,000, the payroll that the benchmark sends at once. A new home counts the messages that it loads, and not the polls, so a move can give a payer one further allowance. A refusal first takes off the legs in queues that have settled nothing for 3 s. [Long names count for more](bugs/own-payrolls-fail-a-payment.md).

Stuck legs thus leave the count, and gather in their queue. So an `all` payment is also refused if the queues that it would join have over 15,000 messages. `wallet/load.go` asserts how these limits rest on each other.

## A store's share

200 payers with 5,000 legs each are still 40 s of work for three cores.

| Option | Verdict |
|---|---|
| A higher cost | Costs divide a full queue, and there was none |
| A bound for each cell | One payment in each of 256 is already 10 s |
| Shed large writes as a tenant or a class of their own | That too begins only once requests wait |
| **Count the unsettled messages of costly writes, and refuse more at 6,000 a core** | Chosen. Such a refusal is no part of the demand, so nothing else is shed for it |

A home knows only how many messages its machine has pending. It takes the lesser of that, less what was there before, and of what its costly writes have sent in the last 2 to 4 s. Messages for [closed cells](bugs/closed-cell-refuses-payments.md) are left out, and [the heaviest senders are refused first](bugs/payments-ignore-tenants-shares.md).

With two sizes of write, a flood of 10 or 45 legs got a quarter to half of the checkouts refused, so there are three. At first a part of any lasting queue was taken to be stuck. The wait then crept from 1.0 to 1.6 s in 20 s of a flood. Now a closed cell's messages are counted exactly.

## Measured

Three stores with a core each, on a busy machine; one run each. Callers wait, and rest 1 s after a refusal. The surge lasts 20 s. Beside it run 100 deposits and 20 checkouts a second.

| Surge | Accepted, and all ended | Others' requests that failed | Deposits' median, ms (85 when calm) |
|---|---|---|---|
| 1,000 legs, `all`, 200 payers | 495 | 0 of 4,202 | 190 |
| 1,000 legs, `each`, to wrong ids | 1,049 | 0 of 4,202 | 170 |
| 100 legs, `all`, 1,000 payers | 4,319 | 0 of 4,202 | 200 |
| 10 legs, for 60 s | 103,114 | 0 of 9,002 | 240 |
| 2 legs | 148,475 | 25 checkouts of 4,202, all in the surge | 230 |

Every `all` payment was paid, no cell failed over, and the stores were about 80 to 95% busy. A leg took about as long at each size: the cluster paid 15,000 to 25,000 a second. The stores' memory stayed under 1.3 GB.

Three stores also changed between this program and 068a7675 eight times, before `finalize`, under payments with returns, refusals and lanes. The older `verify` found the cluster sound, in flight and at the end.

## A plain transfer

Each message now adds to a sum for its sender, in a map. Reusing the lists of a batch and of its acknowledgement saves three of a transfer's 16 allocations, to pay for that.

`BenchmarkTransfer` covers both cells, with one sender. It ran on one core of an idle machine, in turn with 068a7675, nine times each.

| ns | 068a7675 | 93140f49 |
|---|---|---|
| A transfer: median, and range | 4,620; 4,328 to 5,071 | 4,670; 4,425 to 5,463 |
| A deposit | 1,129 | 1,147 |
| A balance | 495 | 471 |
| `Open` with 20 unsettled | 20,703 | 21,742 |

A transfer's 1% is within the noise, though it was the slower in six of the nine pairs. `Open` pays about 50 ns for each message.

## Left

- The 6,000 is a constant. A slower core has more than 0.5 s in hand, and stores that share cores far more.
- An inquiry about a paid leg, and the timer of a leg in doubt, still fetch the decision's row of up to 8 KB. They decode it only as far as the leg.
- By my count, a first daily limit over 4,000 entries that all have the longest names passes the size of an entry, and gets 413.
