# The cost of a request

**Problem.** The aim was 60 µs of server CPU a request, and 300,000 requests/s on 32 cores. The first run of `baseline` at 100,000/s
took 263 µs and fell seconds behind. A first round of tuning reached 93 µs. A second replaced goroutines with loops in
[the gateway](gateway-front-end.md) and [the store](wire-writes.md#a-stores-loop), and took [reads out of Pebble](storage-state.md#reads-from-memory).
[Performance](results-one-machine.md) has the figures.

## What the first profile showed

No function stood out. The time went to sleeping, waking and cold caches. On this virtual machine a dependent read takes 200 ns in
4 MiB and 530 ns in 256 MiB, and idle controllers spent about 65 µs for each sleep. The same gateway cost 43 µs a request when `wrk`
kept it saturated, and 90 µs at 8,000/s.

What was left after the first round, from `perf record -g` with reference traffic at 40,000/s on a busy machine:

| Gateway | Share | Store | Share |
|---|---|---|---|
| Writing answers to clients' sockets | 25% | Reads: Pebble lookups and history scans | 19% |
| Reading clients' sockets | 15% | Writing and syncing the log | 14% |
| Go's scheduler and poller | 12% | Writing to links | 10% |
| Reading replies and routing them | 12% | Reading links | 11% |
| Parsing and checking the request | 10% | Running writes and parcels | 9% |
| Writing to links | 6% | Applying entries | 8% |

At 150,000/s the kernel takes about 27 µs of a gateway's 53, and the generator takes 43 µs more. So 300,000/s, which allows 107 µs for
everything, would leave about 30 µs for the gateways' own code, the stores and the proxies.

## Tried

In the first round. Single runs of 5 s at 80,000/s with ten gateways and five stores, unless a row says otherwise. Gaps under 15% may be noise.

| Design | Result | Kept |
|---|---|---|
| Raw socket calls, which leave Go's monitor thread asleep | Members' sleeps fell from 10,800 to 3,600 a second | yes |
| Fewer threads | Gateways 97 µs with three, 78 with one. Stores 81 with six, 66 with two | yes, until stores had a loop: `internal/sys/threads` follows the load |
| One thread for a store | 49 µs against 59 with two, but write p50 rose by 1.7 ms, probably as a sync holds the only thread | two at least |
| Links every 2 ms, syncs every 3 ms, a lazier proxy, together | 149 to 137 µs, and proxies from 2.5 to 1.6 cores | until the loops |
| Links between stores back at 1 ms | Write p50 at 150,000/s 9.5 and 10.8 ms, against 11 to 19. Meant to lift the hot account past 100,000/s, which it did not | yes |
| The gateway's own connection loop, with borrowed memory | fasthttp's loop and headers were about a sixth of the profile, and have left it. Five gateways: 66 to 60 µs, with other changes | yes |
| Remembering values read from Pebble | Lookups were 15% of a store. Not measured alone | until accounts were kept in memory |
| One session for each load process | The kernel shared cores by session. With the generator's share raised, late requests fell from 1.5 million to 81,000 | yes |
| Sleeping between batches, deaf to sockets (31e61ab) | One gateway at 8,000/s: 90 µs, 71 with 1 ms naps, 67 with 2 ms | no |
| Pinning each process to its cores | The same CPU, but read p99 22 ms against 362, and 14 against 22 | no |

Sleeping works only on one thread, adds up to its period to every hop, and saves least when it is needed, since a saturated process
batches by itself. Pinning belongs to the machine and not the product, and a cut moves a quarter more load onto each surviving node.

## Guessed wrong

We blamed the thousands of connections that wait through a round trip. With no delay between sites few are in use, yet a gateway cost
70 µs against 72. Small batches mattered more than cold connections.

## What a store costs now

Shares of `perf record -g` at 100,000 requests/s with 40 million users, on eight busy cores. The reference column is from before the
filters were kept in memory. The profile is flat, and its leaves are waits for memory.

| | Peers' workload | Reference traffic |
|---|---|---|
| Running requests, parcels and appends | 26% | 39%, of which history pages 11% |
| Applying, logging and sending what they produced | 17% | 16% |
| Syncing the log | 13% | 9% |
| Writing connections | 13% | 8% |
| Reading connections | 11% | 9% |
| Go's scheduler | 9% | 6% |

The aim for stores was 20 to 25 µs. At 150,000/s, in the first seconds after a cold start, they take 27 to 29 µs with the peers'
workload and 40 to 48 with reference traffic. At 300,000/s reference traffic takes 23, since a round costs the same however full it is.
Flushes were 7% of a store at the end of a run of 200 s. Compaction at a full history has not been profiled.

Profile-guided optimisation was tried and left out. Server CPU was 82 µs with it and 86 without for reference traffic, and 65 against
60 for the peers' workload, in single runs. That is within the noise, and a first build took three more minutes of CPU.

## Where it ended

At 9b79cac the peers' workload costs about 60 µs at 150,000/s, so the first aim is met and the further one of 25 µs is not. What remains is
in the profiles above and [the gateway's](gateway-front-end.md#what-is-left), where one read and one write of a client's socket are over half.

The margin depends on the sitting. PostgreSQL behind HAProxy cost 151 µs at best beside the final runs, but 129 µs beside the first
round, and half of that is 65.

The aim of 300,000/s is missed for latency, no longer for CPU: the servers take under 18 cores at that rate.
[A write's latency, and the highest rate](latency-and-rate.md) has the steps and the designs tried. Its 230,000/s within 50 ms did not
repeat in three longer runs.

A run of 110 s has a write p99 over five times that of a run of 6 s. It also has 40 times the users, and flushes. Its worst seconds
came in bursts, and we did not separate the stores' share in them from the host's.
