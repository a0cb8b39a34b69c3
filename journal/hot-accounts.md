# One account must not hurt another

## The problem

Two scripts showed it on a lab of five stores, on four cores.

- One account offered 50,000 payouts a second and got 23,000. **57% of its cell-mates' transfers were refused too,** since bands and lines were by cell.
- A merchant's cell was closed for 40 s at 20,000 payments a second. A new payment to a cell-mate then **waited 4.7 s** behind the backlog, since two cells had one queue and one limit.

`bench --workload payee` and `payer` now measure both sides in one checked run.

## Requests: the same controller, with finer keys

No controller was added. The hot lanes, their valves and the max-min shares were there for cells, and now take accounts too. A request carries hashes of its account and tenant.

| Option | Verdict |
|---|---|
| A line for every account | A map lookup and an allocation for each request, and gateways would still need to be told whom to refuse |
| Gateways find hot accounts, as for `top` | Among 2,000, each sees 20 requests a second of one |
| A sketch at the store | Not needed: only crowded cells are counted, so an exact map costs other traffic nothing |
| Tenants as hot parties | The main tenant would be hot beside any small one, and lose the rules that only the ordinary lanes have |
| **Accounts of crowded cells join the hot lanes; tenants divide the ordinary lanes' budgets** | Chosen |

An account is found one step after its cell. It then takes over its part of the cell's smoothed past, or its mates would be charged with that for a second.

Three more ways to hurt a neighbour showed only under load:

- **The hot account's overload postponed all the store's credits,** so cell-mates' came 2.1 s late at p99. Only an overload of the ordinary lanes does that now.
- **That postponement also aged the account's messages,** which were then spilled. With retries of every refusal too, 9,000 to 12,000 a second were served where 25,000 to 28,000 had been. The workloads were then made to drop the hot account's refusals, which changed the test after a failure. That has been [undone](#a-second-reading).
- **After a failover the new home has never heard of the account,** whose held requests filled the cell's line. Cell-mates failed 0.03 to 2.5%. Gateways and stores now keep a reserve for accounts with few requests, which needs no detection.

## Credits: lanes

| Option | Verdict |
|---|---|
| Park a crowded payee's messages at the sender, and give them ids as they leave | The receiver would not change. But a force that loses that entry gives a message a second id, and so pays it twice |
| Park them at the receiver | That costs as much as crediting them |
| Sixteen lanes by a hash of the payee | One mate in sixteen shares the merchant's fate |
| Several lanes' messages in one batch | No change to replicas, but the receiver cannot put one part off, and a mate waits for the whole batch |
| **A lane for a crowded payee, for as long as it is not empty, named in the id** | Chosen |

Each lane is the old protocol with a cursor of its own, so the argument for exactly-once delivery is unchanged. `spec/` does not model it.
The lane is in the id's top byte since `verify` must know it for messages that were settled long ago, and the ledger already keeps ids. That costs such a debit's entry about 12 bytes.

A recipient's messages keep their order. So a lane waits until lane 0 has settled all from before it, and its owner returns only once it is empty. That costs a round trip when a lane begins.
One rule of the wallet did rest on order across recipients: the naming cell's transfer may name the default currency, because a lost home's is passed over once a question has come. That now holds only in lane 0.

The simulator's `small-limits` gives nearly every recipient a lane. It passed 200 seeds each of the usual runs, cuts, forces, markets, upgrades, incarnations and regions. With one cursor for all lanes, it failed at its first seed.

## The roofline of one worker

A cell runs on one worker, so 100,000 credits a second leave it 10 µs for each, and 40,000 debits 25. These are from profiles of the hot cell's home on four crowded cores, one run each. They include that store's part in the other side of the transfers.

| | Before | After | The change |
|---|---|---|---|
| A debit, all loops, at 29,000 a second | 25 µs | 23 | A message stays in memory while it is young |
| Of which reading and writing backlogs | 8.9 | 0 | Most of that went again on small batches, since messages now stream |
| A credit's `Receive`, at 34,000 a second | 2.9 µs | 2.3 | One row of balance for a batch |

A hot payer sends 12,000 messages in the time that one takes to settle, and only 1,024 stayed in memory. So nearly all were spilled, and read back one by one. They now stay for 3 s, up to 12 MiB. The price is that a home may open on 110,000 messages.

Bulk credits gained less than was guessed. Each still has an entry to hash, log and apply, and batches have 7 to 20.
What is left of a debit is 5.6 µs in the wallet, 3 to settle it, 2.5 to apply both, 1.4 to answer, and the rest in queues and the wire. No part is a quarter, so a faster payer needs its cell's work on two cores.

## Measured

Three runs of each in turn, on 32 EPYC vCPUs, with `--http2 --probe-every 1s`, 5 to 8 s of steady load, and a cut of 3 s. Every answer was checked. Two or three labs shared the machine, each on cores of its own.
The later phase's writes a second read low, since it lasts until the last time-out. Each second's series shows the full rate.

| | 51de8791 | Now |
|---|---|---|
| **101,000 credits a second,** 18 cores, on a crowded host (bcffa514) | | |
| Credits' p99: steady; from the cut on, ms | 446, 167, 153; 5,443, 1,066, 890 | 190, 178, 204; 847, 847, 1,066 |
| Cell-mates' failures from the cut on | 6.6%, 0, 0 | 0 |
| **40,300 debits a second,** 16 cores (8fedb8ac) | | |
| Its failures: steady; from the cut on | 10%, 0, 0; 11, 3.4, 13% | 0 |
| Cell-mates' failures from the cut on | 3.1, 0.8, 2.8% | 0 |
| **121,000 debits offered,** 16 cores: served | 37,400, 36,500, 35,400 | 53,900, 50,000, 48,100 |
| Cell-mates: failures; their credits' p99 | 39, 40, 39%; 1.5 s | 0; 0.19 s |

On four shared cores:

- **The merchant's 800,000 pending credits** drained in 13 s, as before. A cell-mate's waited at most 0.7 s, for 4.7. One run each.
- **Ordinary transfers** at 15,000 a second cost stores 116, 113 and 91 µs in bcffa514, and 103, 112 and 111 in 0d5b4525. Their ratio to the gateways' cost, which cancels the host's swings, was 3.24 to 3.31 in both.
- **`BenchmarkTenants`:** beside a flood, a small tenant failed 0.02 to 0.6% in eight runs. Before, it failed 18 and 21% in two.

## A second reading

- **appkit had lost a released promise.** b12e7723 says that each message between cells is delivered "in the order sent", and lanes kept that only for each id. An application that sends a record to one id and then a pointer to its cell-mate would break.
  appkit now names no recipients, and so has no lanes. A switch for each application would be new surface that nothing uses. The wallet's released manual promises no order between transfers.
- **The hot payer ran out of money.** Five runs ended at 695,000 payouts whatever their speed. It opens with 1,000,000, and its declines then counted as answers. It is now topped up. The debits' rows above are from before that, so their last seconds may be declines.
- **Returns of cold debits did not settle.** The plain simulator opened no lane, so `TestSales` adds bursts of 150 transfers. Of 1,200 seeds with forces, cuts, wrong rows and cold history, three with the last were stuck.
  Lanes were not the cause. Each rejection in an acknowledgement needs two old rows, which were fetched one by one, with a run of the whole call for each. The first had left memory before the last came. They are now fetched 64 at a time.

**With the retries back,** 97,000 new payouts a second were offered on 20 EPYC vCPUs, three runs of each kind in turn:

| Callers | Refusals a second, at most | Payouts a second, before the money ran out | Cell-mates' failures; writes' p99 |
|---|---|---|---|
| Six tries, as the manual says | 310,000 to 380,000 | about 40,000 to 55,000 | 0; 282 to 373 ms |
| `--storm 3` | 270,000 to 280,000 | about 40,000 to 60,000 | 0; 220 to 236 ms |

So it does not collapse. With the whole lab and its load on four cores, retries did cut 21,800 to 12,700, and a storm to 12,400, one run each. Cell-mates failed 0.04% at most, but their p99 rose from 0.3 to 1.1 s.
There the refusals took the stores' cores: the gateways and the load used three times the CPU for each answer.

**With the payer topped up** (31a1a1d2), on the same cores and with its home's site cut for 3 s, three runs each:

| Offered | Payouts a second: steady; from the cut on | Failures at surviving sites | Cell-mates' credits' p99 from the cut on |
|---|---|---|---|
| 40,300 | 40,300; 39,800 | none | 0.63 to 0.69 s |
| 97,000, with `--storm 3` | 50,900 to 53,600; 43,500 to 47,400 | only the hot account's | 0.60 to 0.67 s |

To open on 110,000 young messages takes the wallet 0.11 to 0.15 s of processor time, without the scan. A call is taken for a runaway at 1 s.

**What held on processes.** 250 callers paid 20 payees of one cell from the naming cell, with fees, refunds and freezes, while both homes were paused, killed and cut off, `verify` ran, the currency was named and an upgrade finalized. One run was of a mixed cluster. Each of 175,000 transfers ended once.
Beside them 11,000 waits ended `completed`. No status, balance, page, refund or close then went back. Four repeats of the wait said `pending`, as one did under b12e7723: that only means that the wait ended first.

## Still open

- In three more of those earlier runs the stores hardly shed, and served 22,000 to 28,000 a second. While shedding, both programs serve 8,600 to 14,700. No run since 288074e1 has shown the faster state, and why is not known.
  With both loads in one tenant, 288074e1 served 9,600 and 12,200, and its parent 8,600 and 14,700. The small load then failed 13 to 28% in both.
  Six more runs of each on a quiet machine showed the faster state in neither. But 0d5b4525 served the flood 1.05 to 1.21 times its measured capacity, and 31a1a1d2 only 0.83 to 1.06. The small tenant's gain explains 0.03 of that.
  It failed 14 to 37% before, and 0.07 to 1.2% now. The later runs had a busier neighbour, and many commits lie between, so the cause is not known.
- The Go client's early hedge has not been measured with many single-call clients in an overload. It sends a second attempt 0.3 s sooner, and the third too.
- A payee was never offered twice its limit, which takes more than 32 cores. The drain above is the nearest case.
