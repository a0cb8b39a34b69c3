# What a request costs a store

**Problem.** At 150,000 requests/s, stores took 25 to 33 µs for each, where the roofline is about 7. The aim was 15. **It was missed:** see [the results](#results), and [the second pass](store-costs-second-pass.md).

**Method.** The machine was a shared AMD EPYC whose speed changed twofold from minute to minute. So old and new ran *at the same time*, on the same four cores,
each under `internal/tools/capacity -all`. Two equal builds then differed by 1%, and single runs strayed by up to 5%. Those figures are shares of a store's CPU, not costs.

## What one request takes

By reading the code, over all three copies. A transfer includes its credit and its settlement.

| | Balance | Page | Deposit | Transfer |
|---|---|---|---|---|
| Share of the mix | 70% | 10% | 6% | 14% |
| Messages, to the spare aside | 2 | 2 | up to 4 | up to 10 |
| Log entries | | | 3 | 5.7 |
| Changes | | | 9 | 24 |
| Rows read, by the home and the standby | 1 | up to 21 | 4 | 12 |

System calls are paid by the round: some 30, and a sync. A request allocates 1.5 kB on average, and no line of code has over an eighth of that.

Five stores took 1.8 cores at 45,000/s and 2.9 at 110,000. So a further request costs about 17 µs there, and a core goes on rounds and pulses whatever the load.

| On that machine | ns |
|---|---|
| A step through 2,000 lines, warm | 4 to 15 |
| The same after a sleep of 3 ms | 34 to 81 |
| A step through 128 MB | 135 to 175 |
| A prefetch, among many | 2 to 12 |

## What was kept

| Change | Rate | Its own gain |
|---|---|---|
| [Few workers under a light load](#cells-are-dealt-to-workers) (7fc22c69) | 45,000/s | 2% and 4%; 8% with two workers forced |
| Writes are preloaded only after a read of *one row* has missed. One page's miss had turned that on for a minute (77e08952) | 35,000/s | 2.5% |
| Pending changes have a bit for each key in a chain, and recent results use the same ring in place of two maps | 55,000/s | 1.5%, with some shared buffers |
| A sync in every other round, beneath about 8,000 requests/s for a store (5eea587c) | 15,000/s | 10%; 15% in a whole lab |

The last adds 4 ms to a write's median, and 6 to its p99. At 45,000/s over five stores it would save 7%, and at higher rates writes do not have the time.
A store with one active worker also ticks at 50 ms, since there is no other to relieve. That was not timed alone.

With few workers, each one's pulses are a chore of some 2 ms that no round can interrupt. So a busy store's copies now take turns, over five ticks.
In the runs below, writes' p99 was 34, 27 and 29 ms with that, and 33, 31 and 30 without. CPU was 23.4, 21.4 and 23.5 µs, against 25.1, 23.9 and 23.1. That is within the noise, but leans the expected way.

## Results

A quiet machine of 32 AMD EPYC vCPUs ran d6b103ec and these changes in turn, three times each. The new side also has the day's other changes, among them cheaper pages.
Each `cellgate bench` had five stores and a steady phase of 6 s, which is too short for compactions, and passed the check. Latencies are p99 above the floor, in ms.

| | d6b103ec | New | Aim |
|---|---|---|---|
| 150,000/s over HTTP/2, 500,000 users: stores' µs | 29.8, 28.8, 27.2 | **23.4, 21.4, 23.5** | 15 |
| All servers' µs | 43.5, 42.7, 40.0 | **35.2, 32.2, 35.3** | 28 |
| Reads | 19.2, 14.9, 14.3 | **16.7**, 13.6, 14.5 | 15 |
| Writes | 40.1, 32.5, 31.6 | **34.2**, 27.2, 28.6 | 30 |
| `peers` at 15,000/s, 100,000 users: stores' µs | 90, 90, 80 | 59, 67, 61 | |
| All servers' µs | 147, 147, 134 | 108, **122**, 113 | under PostgreSQL's: 117, 112, 116 |
| Reads; writes | 10; 19 | 10; 25 to 26 | 15; 30 |

So at low rates it is level with PostgreSQL 18.6, and has not won. That had two copies on two cores, 16 clients and no delay, and served 14,600 to 15,200/s.

| One store's cores | Requests/s | Over one core |
|---|---|---|
| 1 | 115,000; 107,000; 121,000 | |
| 4 | 453,000; 463,000; 567,000 | 4.0 to 4.7 |
| 8 | 775,000; 900,000; 1,023,000 | 6.8 to 8.5 |

None was refused. d6b103ec was not run beside these, so they show no gain in capacity. The host kept the first two runs waiting.

## What gained nothing

We took the flat profile for misses of the processor's cache, and the table above seemed to bear that out. But fetching ahead hardly helps.
What is left is more likely spread over instructions, with cold branch predictors and address translation. The machine has no counters to show that.

| Tried | Gain |
|---|---|
| Fetch each cell's structures, some 70 lines, at its first message in a turn | 3%, 1.5% |
| Fetch the 6,300 hot lines of the program's own code at each waking | -2%, 1% |
| The other way round: no fetching of rows at all | -2%. It takes 5.5% to save 7.5 |
| Lock each loop to its thread, so that it stays on its core | -2% |
| Sleep on after the runtime's signal, which cuts some rounds short | -1%, -4% |
| Profile-guided optimization | 4.5% in the first run, and from -5 to 2% in seven more |
| Under a light load, rounds of up to 7 ms that all sync, in place of a sync in every other | -3%, 1%; reads wait 2 ms more |
| Rounds of 5 ms | 3.5%, but no margin is left under either limit on latency |

## Not built

| Idea | At most, by the profile | Why not |
|---|---|---|
| The loop makes the sync itself, and wakes no other thread | 3%, and 7% at low rates | One slow sync would hold up every read |
| No outbox row | 8% | An [earlier sketch](streaming-transfers.md#not-built) gained 4%, with no recovery |
| Spares that apply in large batches | 3% | A cell has 800 changes a second, so no batch short enough for a failover shares lines |
| Pooled scratch memory in the wallet | 1% | A pure package may not use `sync` |

## Cells are dealt to workers

A fixed hash gave each cell its worker, so two hot cells could share one core. And at 150,000/s, 18 workers had about seven requests in a turn.
A store now deals its cells out again every 50 ms, by their work, over as many workers as its load needs. Once one is 70% busy, it uses all.

One further worker stands aside from the rounds. It borrows each cell that is to be installed or erased, since both wait for a sync of a folder.
A turn still waits for the disk to read old entries of the log, to save a doubt, and to set aside what a force or a divergence has lost.

The first version sent a copy of each waiting record along with a cell. A build that moved every cell every 50 ms never started: the copies were copied in turn.
A cell now waits until its worker has heard the record. That build then passed the check through a cut, with an outage of 0.47 s.

In five cuts at 12,000/s, outages were 0.44 to 0.63 s, against 0.48 to 0.56 with all workers kept active, and 0.49 to 0.69 for d6b103ec.
Single cuts at 20,000/s gave 0.65 and 0.63, against 0.47 for d6b103ec. With both labs at once, far past what their cores could serve, outages were 11.8 and 4.2 s
against 4.5 and 2.0, though under a third as many requests failed. Many other changes lie between the two, and we did not find which matters.
