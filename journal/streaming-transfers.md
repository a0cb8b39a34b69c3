# Streaming transfers

**Problem.** A transfer waited up to 50 ms for its home's pulse, up to 250 ms for a packet, and up to 50 ms for the receiver's pulse. Behind another between the same cells it
[first waited for that one's answer](bugs/transfer-behind-another.md). Its credit and its settlement each took a log entry on three copies, and a store wrote to every other.
The aim: the payee sees the money within two round trips and 50 ms of the answer, for less.

## The floor

Arithmetic, over three copies, at the peak of 21,000 transfers a second. That is 82 for each cell, and 0.3 for each pair of cells, so nothing that a *pair of cells* batches can gain anything.

| For one transfer | Before | Floor | Now |
|---|---|---|---|
| From the answer to the credit | 1.5 round trips and up to 350 ms | 1.5 round trips: the way, and the receiver's commit | that and up to 50 ms; 20 more just behind another |
| Log entries | 8.8 | 3 for debits. A credit may wait some 60 ms, in which five come: 3.5 | 5.7 |
| Changes | 24 | 15: two balances, two ledger lines and the key | 24 |
| Bytes of log | 1,080 | about 650, scaling by the changes | 1,020 |
| Links that carry a store's batches, of 200 stores | 199 | 26, in two hops | 28 |

## What was built

1. **A message leaves in the flush that applies it,** and its credit goes to the standby at once (46a3ca98).
2. **A batch may name the message that it follows.** The receiver ignores it unless it has handled that one. It then has just the effect of a batch from the oldest unsettled
   message, so the [rules for forces](wallet-transfers.md) and the stored rows are unchanged. An acknowledgement that settles nothing ends the run, and the next starts from the oldest.
3. **Batches and acknowledgements share entries,** whichever cells they come from. They wait *ahead* of the fence, so no new state needs fencing.
   Several calls then get one `Stamp`, which a released `Machine` may not expect. So 1 to 3 are for those that implement `StreamingOutbox`.
   appkit did not expect it either: it named a half-delivered group by its mark, and would have skipped the first messages of a second group with that mark. That was found by reading, and has a test.
4. **A grid of relays** (41a17de1). It had been [turned down](store-packets.md#not-built) while a batch could wait 250 ms. At 50 ms direct links share almost nothing. The first hop stays in the site, and so costs no distance.
   The transport could relay already, and retries already took turns through other stores. Below about 25 stores or 1,000 requests a second, two hops would make more packets than they save.

## Measured

A lab on 32 otherwise idle cores, 200,000 users, HTTP/2, 7 s a run, alternately, three runs each. "Before" is the same commit without 1 to 4. Beside the load one caller made
transfers, and read the payee's balance at its home site every 4 ms: about 30 in a run. The round trip is the longer of the way's and the payee's commit.

| | Stores' µs a request | Entries a request | Packets out of a store a second | Payee's median, ms | Worst past two round trips, ms |
|---|---|---|---|---|---|
| 5 stores, 21,000 transfers/s: before | 140, 134, 109 | 8.8 | 2,340 | 153, 126, 131 | 110, 62, 47 |
| with 1 to 3 | 128, 117, 148 | 5.7 | 2,360 | 100, 96, 101 | 11, 19, 20 |
| 5 stores, reference mix at 15,000/s: before | 84, 83, 91 | 1.43 | 2,140 | 141, 140, 140 | 71, 56, 87 |
| with 1 to 3 | 90, 87, 100 | 1.30 | 2,270 | 93, 93, 95 | 11, 19, 11 |
| 65 stores, 25,000 transfers/s: before | 552, 527, 561 | 8.8 | 2,250 | 141, 143, 144 | 50, 173, 174 |
| with 1 to 3 | 674, 625, 647 | 5.8 | 2,570 | 130, 107, 118 | 58, 34, 31 |
| and the grid | 627, 633, 681 | 5.7 | 1,870 | 121, 117, 125 | 41, 33, 46 |

**We guessed wrong about CPU.** A third fewer entries saved nothing that these runs can show. The profile is flat, and mostly cache misses on rows: settling was 4% of it at the home.
At a low rate a credit that does not wait for a pulse costs an `Append` of its own, and the stores use about 7% more.

At 65 stores they used 15% more, and synced 300 times a second in place of 240. A round's length follows the store's work, which was counted in entries. So e0fd2511 counts batches and acknowledgements too.
Three more alternate runs, on a noisier host, then gave 551, 584 and 566 µs, against 629, 681 and 552 before. A store sent 1,650 to 1,720 packets a second, against 2,130 and 2,210 (and 1,500 in a run that was starved of CPU).
The worst payee was 32, 51 and 42 ms past two round trips: 1 of 89 missed the aim, against 25 of 73.

These stores had cores to spare, so "before" waited only 25 ms for a packet. One-core stores waited 250 ms. By arithmetic, 65 of those at peak now send about 520 packets a second for transfers,
where they sent 260 and some 130 bare acknowledgements; without the grid it would be 580 and 350. That has not been run.

## Not built

| Option | Would save | Why not |
|---|---|---|
| Keep messages in numbered slots, so that a new one overwrites a settled one | up to 3 changes | Status, backlogs and audits find a message by its id, and stored rows would need a migration. Deletes are 1 to 3% of the profile at the home |
| No outbox row: find messages in the log, and store one cursor | up to 6 changes | The log is trimmed, and snapshots and archives hold only state. An earlier sketch with no recovery gained about 1 µs a request |
| Settle in memory alone | the remaining entries for settlements | After a failover `completed` would turn back into `pending` |
| Put the receiver's cursor in the credit's ledger line | 3 changes | A failover could not find it without a scan |
| Hold credits for 60 ms | 2 entries | It spends all the latency, and entries proved cheap |

## Checks

2,000 seeds of `TestSeeds`, 666 of `TestMarkets` and 400 of `TestCuts` pass, in which every store uses the grid. The mutant `batch-follows` is caught by `money`.
37f6551's stores were killed with about 190 transfers pending. This program opened their folders and settled all, and `verify` was sound.
The commerce workload passed its check on 25 stores with the grid forced on, through a relay's death and a site's cut.

Under `small-limits` some seeds of `TestMarkets` run out of time, such as 41000000000061. That one does so without these changes too, and [has been traced](bugs/callers-starve-transfers.md).
