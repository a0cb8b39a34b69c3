# A store's costs, again

**Problem.** After [the first pass](store-costs.md), stores took 21 to 25 µs a request at 150,000/s, and the aim was 14. At 15,000/s the servers were only level with PostgreSQL.

**Outcome.** The low rate is now 3 to 9% under PostgreSQL. **The high rate hardly moved, and misses all its aims.**

## Results

32 AMD EPYC vCPUs ran 37f6551, PostgreSQL 18.6 and cd517067 in turn, three times. Each `cellgate bench` had five stores, five gateways, no TLS for callers, 5 s of warm-up and 5 s measured, which is too short for compactions.
All passed the check, with no failure. Latencies are p99 above the floor, in ms.

| | All servers, µs | Stores | Reads | Writes | Outage, s |
|---|---|---|---|---|---|
| 150,000/s, 500,000 users: 37f6551 | 82.2, 78.8, 76.1 | 34.8, 32.7, 31.5 | 20.7, 13.0, 12.2 | 38.2, 27.5, 25.1 | 0.46, 0.42, 0.45 |
| HTTP/1.1; aim 39 | **54.3, 52.8, 51.7** | 24.5, 23.4, 23.5 | **16.3, 15.7, 15.1** | **34.2, 32.9, 32.2** | 0.41, 0.42, 0.43 |
| HTTP/2; aim 26 | **33.6, 34.8, 34.6** | 22.1, 22.7, 22.7 | 13.9, 14.5, 14.2 | 27.5, 28.3, 27.7 | |
| `peers` at 15,000/s, 100,000 users | 107.7, 107.0, 108.5 | 55.8, 55.5, 56.6 | 13.0 to 13.1 | 25.9 | |
| PostgreSQL: two copies, two cores, 16 clients, 14,200 to 15,000/s | 118.2, 111.7, 117.0 | | | | |
| The reference mix at 30,000/s, for 3 s | 79.9, 77.6, 80.9 | 40.5, 39.6, 41.8 | 14.0 to 14.2 | 28.0 to 28.6 | |

An earlier sitting compared 49890310 with ca829ea0, which lacks the longer rounds. It had only 2 s of warm-up. These are the stores' µs:

| | 49890310 | ca829ea0 | With rounds of 7 ms, and sleeping on after a signal |
|---|---|---|---|
| 150,000/s over HTTP/2 | 25.5, 25.0, 25.8 | 24.7, 25.4, 25.6 | |
| `peers` at 15,000/s | 67.5, 66.8, 67.6 | 56.0, **73.8, 71.6** | 58.4, 55.8, 65.1 |

So that sitting shows **no gain** from all the other changes together. Since 13c39992 a store fills its heap's pages in its first seconds of load, which was 7% of such a run's profile on four cores.
That may hide a gain of the same size. The two commits were not compared after a longer warm-up, and the two bad runs are not explained.

## Why 14 µs is out of reach

Five stores of 49890310 that are saturated, and so have large batches and few syncs, take 14.7 µs. The aim is thus about what the code costs with no limit on latency. The other 8 to 10 µs pay for rounds of 4 ms.

A round starts with cold caches, even on a core of its own. A C program walked 2,000 lines in random order, one to a page, while the machine's other cores were busy:

| ns a line | No sleep | After 3 ms | After 12 ms |
|---|---|---|---|
| Each waits for the last | 7 | 56 | 171 |
| All are prefetched first | 6 | 11 | 29 |

Packing the lines into 32 pages gained nothing, so it is not address translation. A cell has about two requests in a round, and a write visits it five times on two stores, so nearly every visit finds it cold.
Samples by instruction bear that out: 300 addresses had 35% of them, and nearly all of those that we read follow a load. But only two had over 0.7%.

| Share of the stores' samples, kernel included | 50,000/s | `peers` at 15,000/s |
|---|---|---|
| Sockets and TLS | 13% | 22% |
| The log's write and sync | 8% | 10% |
| Go's scheduler, and sleeping | 7% | 11% |
| Decoding, queues, admission and the loop | 10% | 13% |
| Prefetching | 9% | 7% |
| Balances, pages and writes at the home | 13% | 7% |
| Credits and settlements | 6% | |
| Replication, with the standby's check | 9% | 8% |
| Applying | 6% | 4% |
| Allocation and collection | 6% | 3% |
| Pulses and beats | 5% | 8% |
| Flushes and other background work | 7% | 6% |

These are of c4f70407, on four cores. No row can give the 8 µs. It would take fewer visits for each write: rounds of 10 ms or more, or fewer and busier logs than one for each of 256 cells.

## What was kept

Two or three builds ran at once on the same three cores, under `internal/tools/capacity -all`. **Builds that together fill their cores get equal shares, and at a fixed rate then show equal costs**, as the slower one just batches more.
That spoilt our first comparisons. Either leave the cores partly idle, or set no rate.

| Change | Its own gain for the stores |
|---|---|
| Messages, commands and coders are not allocated, and queues reuse their arrays (06a7713e, dac8bedc, 4de62866). The outbox keeps no map of senders (300910bb). A read is followed by no flush (5c5c3436) | Saturated: 22.6 and 21.5 µs became 18.1 and 19.2. They were not timed apart, nor from a548a249, which postpones transfers |
| A batch's copies are prefetched in steps, as its rows were (af3ac894) | Saturated: 7% and 3%. At 20,000/s: 5% and 2% |
| A busy follower applies and reports every 100 ms, and reports share readings of the clock (64660a4a) | At 10,000/s: 2.3, 1.5, 1.5%. **The first half was taken back:** in the simulator, a site's loss 0.3 s after another's return then cost 0.67 to 0.69 s in two cases of 112, against a bound of 0.56. [The fault lay elsewhere](bugs/returned-site-missed-a-failover.md) |
| Workers without cells get no ticks, and a round finds the others by bits (ca829ea0). On 32 cores, up to 63 empty ones had taken a turn every 50 ms | At 12,000/s with `GOMAXPROCS=32`: 3, 11, 3% |
| A database is created in its final format, with eight files fewer (d163a3ec). Direct reads reuse their windows (c4f70407) | The first had been 4 to 6% of the profile at 15,000/s, after an import. The second was not timed |
| From about 2,000 to 8,000 requests/s for a store, rounds last 7 ms and all sync (cd517067). They had lasted 4, with a sync in every other | About 10% beside the gateways' cost, in the second table. Reads' p99 rises from 10 to 13 ms, and writes' stays |

The first pass had found no gain in the last of these. Its parent commit has the other side of that trade.

The pure cores may now import `sys/prefetch`, on which no result depends. Handing each address to the driver, as the gateway's core does, would have exported a dozen structures.

## What gained nothing

| Tried | Result |
|---|---|
| The program's code in private huge pages | Stores 3 to 6% worse, gateways 9 to 22%. We guess that processes on one core no longer share cached code |
| The same, shared through the page cache | 6% and -2%, with the other roles moving alike |
| Sleeping on after Go's signal | 6, -7 and 0% at 15,000/s; nothing at 150,000/s |
| Parking a store's loop in Go's poller | Worse, by about 7% |
| Gateways write to a light store every 4 ms, and not 2 | About 2%, for 1 ms more on every request |

| Not built | At most | Why not |
|---|---|---|
| A log with `O_DIRECT` | 2%: a sync of 16 KiB took 144 µs of CPU, against 158 to 206 | Too little |
| The loop submits the sync with `io_submit` | 72 µs on its thread | Some of the rest only moves to the kernel's threads, and the call may block |
| A credit waits up to 20 ms to share a caller's `Append` | 4%, by arithmetic | The payee has no such time on a large cluster |
| No row for an outbox's message or cursor | 9%, by the saturated profile | [As before](streaming-transfers.md#not-built) |

## Restore

A third of the stores' time in a restore is the kernel clearing new pages. 8ea11aff sizes the ring of pending changes once for a step, keeps the encoder's buffer, and fits a step in a connection's buffer.
A million accounts with two million entries, on four cores, in turn:

| | Seconds | Stores' CPU, s |
|---|---|---|
| 37f6551 | 5.8, 5.8, 5.5 | 11.3, 11.9, 11.0 |
| Before | 6.1, 6.9, 5.7 | 16.8, 18.5, 15.4 |
| After | 4.2, 5.3, **6.7** | 10.8, 13.8, **17.7** |

The median is better, but the ranges overlap, so it is still only level. The new pages that are left belong to about ten buffers, none with 4%.
