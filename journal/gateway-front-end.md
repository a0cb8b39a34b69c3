# The gateway's front end

[A loop for each core](gateway-loops.md) has since replaced the one loop and its helpers.

**Problems.** A gateway with a goroutine for each connection cost 60 µs a request, which was the whole service's budget. And an HTTPS
gateway that met more new clients than it could greet served nobody, for as long as they kept coming.

One event loop (`804d384`) halved the cost and ended the collapse. The aim of 25 µs is missed: it costs 30 to 32.

## The cost

`cellgate bench --stores 1 --gateways 1 --users 1000000 --entries 2000000 --workload peers --cut none --warmup 3s --duration 5s`, on a
quiet 32-core machine. Each row is three runs, taken in turn with the others. The first design is the same tree with `804d384` reverted.

| Design | Requests/s | Gateway, µs | p99 above the floor, ms: reads | writes | Peak RSS, MiB |
|---|---|---|---|---|---|
| A goroutine for each connection | 150,000 | 60, 62, 64 | 115, 22, 20 | 129, 27, 26 | 197 to 434 |
| **The loop, 2 ms beat (kept)** | 150,000 | 32, 31, 30 | 6.6, 6.6, 6.6 | 12.8, 12.5, 12.8 | 43 |
| The loop, 1 ms beat | 150,000 | 38, 33, 33 | 6.8, 5.9, 5.8 | 13.5, 12.3, 12.0 | 43 |
| The loop, held to one thread | 150,000 | 28, 25, 28 | 117, 89, 155 | 118, 91, 158 | 44 |
| A goroutine for each connection | 50,000 | 71, 68, 66 | 5.5, 5.5, 5.8 | 10.2, 10.2, 10.5 | 85 |
| **The loop** | 50,000 | 39, 35, 36 | 5.3, 5.1, 5.1 | 10.0, 9.2, 9.3 | 33 |

One thread nearly reaches the aim, but is then about 80% busy and queues. So `internal/sys/threads` still adds a second at 60%.

One HTTPS gateway on one thread, on a busy machine. The ranges are of four or five runs.

| Requests/s | Goroutines | The loop |
|---|---|---|
| None | 1.1 to 1.5 ms of CPU a second | 1.3 to 1.8 |
| 75, its share among 2,000 | 351 to 503 µs a request | 392 to 491 |
| 10,000 | 54 to 71 µs, 223 to 256 MiB | 37 to 59 µs, 128 to 161 MiB |

At 75/s there is nothing to batch: a request is three wakes with cold caches, in either design.

### Why it has this shape

- **The beat adds no delay.** An earlier try at [sleeping between batches](cost-per-request.md#tried) added its period to each request.
  But a request already waited up to 2 ms for its link. The loop takes that wait first, and writes the links as its turn ends.
- **The loop parks in Go's poller,** since it shares one thread with the links' readers. A second epoll shuts the clients' sockets out
  during a beat, and a timerfd ends it, as Go's timers keep only whole milliseconds in an idle process.
- **There is one parser.** A request that has arrived whole is parsed in the turn. Any other borrows a goroutine and goes on through the
  same code with reads that wait, so no guard was written twice. TLS reads through the same adapter.
- **There is one loop,** because each further one would wake on its own beat. Answers are written by the links' readers, and
  [a large batch is shared](#more-than-one-core).

### What is left

From `perf record -g` on one thread at 25,000/s, where the kernel has 61%. On loopback a write also pays for its delivery.

| | Share |
|---|---|
| Writing answers to sockets | 39% |
| Reading requests from sockets, and epoll | 17% |
| Parsing and checking | 9% |
| Routing | 9% |
| Links to stores | 9% |
| Rendering answers | 3% |
| Go's scheduler and collector | 3% |

It is one read and one write a request, and the hottest lines are first touches of a socket or a connection gone cold.

- **Touching a batch's connections first,** so that the misses overlap, took the gateway's own share from 37.7 and 38.7% to 36.4 and 36.0%.
  That is about 1 µs for code that needs `unsafe`, so it was not kept.
- **io_uring** was not tried. Entering the kernel is under 3% of the profile, and the rest of a write would remain.

## More than one core

Writes to one account had fallen from 93,000 to 98,000 a second, and the loop was blamed for a ceiling of 33,000 at exactly one core.
That was probably the lab's doing: with fewer than ten cores, it gives a gateway one thread. On 32 cores the ceiling was 70,000. One
goroutine read every request, and since one store sent every reply, one goroutine also wrote every answer.

Further loops would have spread only the reading, and would have had to move connections as the load changed. Instead, whoever has
more than 64 requests or answers shares them with another thread for each further 64, and waits for those (`030fd80`). There is still
one beat, and one write to each store.

| [One hot account](results-one-machine.md#one-hot-account), 3 s a run | Writes/s | Gateway, µs |
|---|---|---|
| No sharing | 69,800 | 26 |
| **Portions of 64 (kept)** | 97,400 and 95,000; 96,800 and 97,800 with two gateways a site | 29 and 32; 29 and 30 |
| Portions of 32 | 94,800 | 32 |
| Portions of 64, and a 1 ms beat | 98,700 | 28 |

At 150,000/s few batches are so large. In three pairs of runs a gateway cost 32.8, 31.6 and 31.4 µs with sharing, and 32.8, 30.8 and 30.8 without.

The target of 100,000 is missed. With 4,096 callers it needs a mean of 41 ms, and the median is 41.3 to 42.7. One gateway also served
65,000/s of reference traffic, on 2.4 cores. The router's lock and its sweep of waiting requests were each 2% or less of that profile.

## The collapse

A Go `net/http` client sent deposits at a fixed rate to a gateway that had just started, with 1 s for each. It dials once for each waiting
request. The gateway had one thread, and a cgroup's quota. The table counts the writes acknowledged in 15 s, in each run.

| CPU | Offered | All handshakes at once | A few a turn, newest first | That, and a short listen queue (kept) |
|---|---|---|---|---|
| 9% of a core | 7,500 | 6, 18 | 7,448 | 7,446, 7,448, 7,449 |
| 9% of a core | 22,500 | 3, 11 | 1,180, and none in the last 2 s | 1,835, 1,856, 2,227, steadily |
| 9% of a core | 75,000 | | | 1,514 |
| One core | 120,000 | 283 | | 119,123, 119,154 |

The first design served nobody after 2 s, even with a whole core. The kept one serves everything from the second second, if it has the
CPU for the requests themselves. If not, it serves about 110 a second, and each time-out costs it a connection.

Newest first was not enough. With 1,500 dials a second, accepting, watching and closing them took about 40% of the quota, and the yield
fell to nothing, probably as the kernel's own queue is served in order. So under a crowd the loop shortens that queue, and the kernel
drops the rest at no cost to it.

[Pacing handshakes](real-machines.md#power-loss-on-one-machine) had failed earlier. It bounded their rate, but kept their order.
The bound here is on handshakes that compute, not on those in progress, or a few stalled clients could keep everyone out.

Session tickets would not help: their keys end with the process, and a resumed handshake still makes the key exchange, which was 14% of
that profile against 4% for the signature. The whole lab's power loss on HTTPS was not run again.

## Guessed wrong

We took pipelined input for a rare case, and gave it a goroutine. Twenty clients that pipelined without pause then held another's request
for 400 ms on one thread, as they had in the first design. Such a connection now waits for the next turn, and the other takes 2 ms (`1cb93ef`).
