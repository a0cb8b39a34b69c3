# What fewer rows would save

**Problem.** [Three passes](store-costs-third-pass.md) of tuning had left a transfer 12% dearer than in b12e7723, where the aim was half. So we looked for a design with fewer rows, entries, messages and wake-ups.

**Outcome. All three aims are still missed.** We measured the most that each design could save, by leaving its work out, and built none.
The index of events, the outbox's rows and the standby's check are together about an eighth of a store's CPU. The two larger gains both cost latency. What was kept gains about 2%.

## Results

32 AMD EPYC vCPUs ran four labs at once, on eight cores each: both builds, with transfers and with the mix. They changed cores for each of three runs. All passed the check, with no failure.

```sh
cellgate bench --http2 --cut none --users 2000000 --stores 1 --gateways 1 --workload transfers --rate 25000 --warmup 22s --duration 15s
```

| | b12e7723 | b81d7338 | Aim |
|---|---|---|---|
| 25,000 transfers/s: the stores' µs | 155, 131, 138 | **174, 143, 160** | 69 |
| Writes' median above the floor, ms | 24, 19, 22 | 29, 20, 26 | |
| The mix at 60,000/s: all servers' µs | 69, 63, 66 | **79, 66, 71** | 44 |
| Reads' p99 above the floor, ms | 20, 16, 16 | 27, 14, 17 | |
| Cores of an idle lab, from 8 to 13 s after its start | 0.61, 0.59, 0.62 | **0.62, 0.61, 0.63** | 0.2 |

These runs cannot show 2%. b81d7338 also has the wallet's policies and payments to several payees, which the third pass lacked. The idle labs may still have been making their first flushes, as one on Xeon cores was at that age.

## The counts

| For one transfer | Now | The least | The difference |
|---|---|---|---|
| Changes, on each of three copies | 12 | 5: the key, two balances and two ledger lines | The index's two rows and two heads; the outbox's row, its deletion and the receiver's cursor |
| Entries | 2, and a settlement that mostly shares one | 2 | |
| Messages between stores, but for the spare's | 6: two `Append`s and `Ack`s, the batch and its answer | 5 | The batch's answer could ride on another message |

So only the rows are far from their least. A cell has 100 transfers a second here, and so few of its visits can share anything.

A build with `go build -cover -covermode=atomic` counted **24,000 statements a transfer** in the stores' own packages, at 6,000 a second. The busiest function, `kv.Changes.Cut`, had under 5% of them.

## A method that can see 1%

Two labs at once on four cores fill those, and then show nearly equal costs. Eight at once on 32 cores did the same, and one build differed by 10% from run to run.

So one build had twenty switches, which it set afresh every 200 ms from a hash of the clock, alike in all stores. Each store logged its CPU time at those moments.
A least-squares fit then gave every switch's effect on its own slice and on the next, against the median of the 25 slices around. The host's drift cancels, and three minutes measure all the switches at once.
Two more switches did nothing, and came out at up to 1%. The switches are not in the history.

It cannot see what comes later than 400 ms, such as the sealing of a row or the compaction of a tombstone. Nor are the figures additive, since the head is part of the index.

| % of the stores' CPU saved | EPYC: 25,000 transfers/s | The mix at 60,000/s | Crowded Xeon: 11,000 transfers/s | The mix at 26,000/s |
|---|---|---|---|---|
| *Work left out, with nothing in its place* | | | | |
| No index of events | 4.0 | 2.0 | 4.2 | 2.8 |
| Its head is saved once in 64 entries | 1.9 | 2.1 | 2.7 | 1.4 |
| No row for an outbox's message, and no deletion | 4.3 | 2.1 | 5.0 | 2.8 |
| Entries carry no reads for the standby to check | 3.2 | 1.4 | 2.9 | 1.7 |
| The log's place is not checked after a sync | 0.6 | 0.4 | 1.4 | 1.7 |
| *Work put off* | | | | |
| **Credits and their answers are taken every 20 ms,** and not in each round | **5.1** | **7.5** | **7.8** | **5.3** |
| **Rounds last 7 ms,** and not 4 | **4.0** | **7.1** | **7.1** | They did already |
| All copies pulse at one tick | 0.7 | 0.1 | 1.4 | -0.3 |
| The outbox is swept every 250 ms, and not 50 | 0.0 | 0.1 | 0.3 | -0.2 |
| Settlements wait for the pulse | -0.7 | -0.9 | -0.3 | 0.1 |
| Standbys apply every 100 ms, and not 50 | -0.7 | 0.4 | 1.1 | 0.8 |
| *Prefetching* | | | | |
| The pending changes' buckets too | 0.1 | 0.3 | 0.5 | -0.4 |
| The ends of `Copy` and `home` too | 0.3 | -0.7 | -0.1 | -0.2 |
| Each of seven present kinds left out | -1.5 to 0.7 | -0.1 to 0.4 | -1.1 to 2.5 | -1.5 to 1.6 |

The EPYC's columns have 1,700 slices each, from two labs, and the Xeon's 880.

## Why none was built

| Design | Why not |
|---|---|
| Derive the outbox from the ledger and a watermark | It saves less than 5%, since something must take the rows' place. Every application's recovery, audit and restore rest on them |
| Save the index's head seldom | 2%. Readers would probe for its end, and an absent row needs the standby's word or a cold read. Cuts and periods would have to save it first |
| One stream for each pair of stores | It replaces no row, and only part of one message in six. Cells move, so their cursors stay |
| Take credits every 20 ms | A credit would be seen about 8 ms later, by arithmetic. **This is the best trade if latency is ever to be spent:** a home could run at once those that a read awaits |
| Longer rounds | A read would wait 1.5 ms more, and a write three times that |

## What was kept

| Change | Its share of the profile, before and after |
|---|---|
| A batch that is being applied points into its entries. Each change had been copied, and then parsed three times more. The buffer's slots are fetched while the index of checksums waits for its own | 9.6%, 8.4% |
| The standby's check verifies an entry's checksum, so only a spare makes a pass for that | 0.8%, 0.4% |
| A span is searched in registers | 0.8%, 0.2% |
| A message's coder is passed by its address, and an entry's first buffer has room for the index's rows | Too small to see |

That is one pair of labs at once, at 5,000 transfers a second on four Xeon cores that were nearly full. The stores had 2.6% fewer samples, and 1.4% less CPU by the report.

## What we guessed wrong

- **That the code leaves the cache between rounds.** Fetching its 5,900 hot lines at each round cost about 1.5%, and the total did not move, as in [the first pass](store-costs.md#what-gained-nothing).
- **That applying is dear because batches are small.** A spare that applied every 400 ms left it at 10.4% of the profile, against 10.5.
- **That waking the log's writer through Go's poller would spare the scheduler.** That had 3.0% against 3.2, and the writer grew by more.
- **That a function's share is what its removal saves.** The sweep has 1% of the profile, and left out four times in five it saved nothing. We guess that it warms what the next batch needs.

## What stands in the way

**A round costs much, whatever it carries.** Five stores took 1.3 cores at 6,000 transfers a second, and 1.8 at 16,000, in single runs on the Xeon, whose speed moved by half within the hour. That would be 50 µs for each further transfer, and a whole core that goes whatever the load, as [the first pass](store-costs.md#what-one-request-takes) found for the mix.
Their profiles have the same shape, so that core is spread over all the code, and is no chore that could be removed. We take it for the price of running each path cold once a round. The machines have no counters to show which of their caches or predictors that is.

Even full stores, whose batches are large, took 74 µs there, in their first seconds of load. So half of b12e7723's cost would need longer rounds and a much shorter path together, and no one design gives either.

An idle lab's time is [as before](store-costs-third-pass.md#what-stands-in-the-way). All the turns of its stores, with every pulse and probe of every cell, are a fifth of their CPU. The rest is mostly 8,500 wake-ups a second in all processes, for beats, probes and the proxies that delay them.
