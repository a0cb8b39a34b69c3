# The cost of a request

**Problem.** The aim was 60 µs of server CPU a request, and 300,000 requests/s on 32 cores. The first run of `baseline` at 100,000/s
took 263 µs and fell seconds behind. The result is 93 µs, and 150,000/s with a p99 of 45 to 91 ms above the floor, so both are missed.
[Performance](../docs/performance.md) has the figures.

## What the profile showed

No function stood out. The time went to sleeping, waking and cold caches. On this virtual machine a dependent read takes 200 ns in
4 MiB and 530 ns in 256 MiB, and idle controllers spent about 65 µs for each sleep. The same gateway cost 43 µs a request when `wrk`
kept it saturated, and 90 µs at 8,000/s.

What is left, from `perf record -g` with reference traffic at 40,000/s on a busy machine:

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

Single runs of 5 s at 80,000/s with ten gateways and five stores, unless a row says otherwise. Gaps under 15% may be noise.

| Design | Result | Kept |
|---|---|---|
| Raw socket calls, which leave Go's monitor thread asleep | Members' sleeps fell from 10,800 to 3,600 a second | yes |
| Fewer threads | Gateways 97 µs with three, 78 with one. Stores 81 with six, 66 with two | yes: `internal/threads` follows the load |
| One thread for a store | 49 µs against 59 with two, but write p50 rose by 1.7 ms, probably as a sync holds the only thread | two at least |
| Links every 2 ms, syncs every 3 ms, a lazier proxy, together | 149 to 137 µs, and proxies from 2.5 to 1.6 cores | links and syncs at 2 ms, less for large batches |
| Links between stores back at 1 ms | Write p50 at 150,000/s 9.5 and 10.8 ms, against 11 to 19. Meant to lift the hot account past 100,000/s, which it did not | yes |
| The gateway's own connection loop, with borrowed memory | fasthttp's loop and headers were about a sixth of the profile, and have left it. Five gateways: 66 to 60 µs, with other changes | yes |
| Remembering values read from Pebble | Lookups were 15% of a store. Not measured alone | yes |
| One session for each load process | The kernel shared cores by session. With the generator's share raised, late requests fell from 1.5 million to 81,000 | yes |
| Sleeping between batches, deaf to sockets (31e61ab) | One gateway at 8,000/s: 90 µs, 71 with 1 ms naps, 67 with 2 ms | no |
| Pinning each process to its cores | The same CPU, but read p99 22 ms against 362, and 14 against 22 | no |

Sleeping works only on one thread, adds up to its period to every hop, and saves least when it is needed, since a saturated process
batches by itself. Pinning belongs to the machine and not the product, and a cut moves a quarter more load onto each surviving node.

## Guessed wrong

We blamed the thousands of connections that wait through a round trip. With no delay between sites few are in use, yet a gateway cost
70 µs against 72. Small batches mattered more than cold connections.

## Reasoned about, not built

- **An event loop for HTTP** would remove the scheduler's share and one failed read a request, and could sleep between batches on any
  number of threads. It might halve a gateway's cost. gnet has no TLS, which is the default, so it meant a second server or our own
  TLS glue. This is the next thing to try.
- **Huge pages** cut a read in 256 MiB from 530 to 310 ns, but each first touch stalled for about 10 ms.

## The other missed rows

- **p99 within 10 ms.** A write waits for four batches, a sync, four proxy deliveries and the generator's own beat, which is 9 ms at
  the median. Shorter beats cost CPU, and at 150,000/s waiting for a core is the larger part of the tail. Only reads meet it, up to 80,000/s.
- **The outage at 150,000/s** was 0.69 to 1.14 s, against 0.51 s for one cut at 100,000/s. The likely cause is that held requests need
  thousands of new connections, and are then released into a machine with little to spare. That was not profiled. [The outage](outage.md)
  has the protocol's side.
- **One hot account** needs 41 ms a write for 100,000/s, and takes 41.6. Halving the waits for large batches moved it from 95,700 to 98,000.
