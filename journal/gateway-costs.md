# What a request costs a gateway, and how far that is from the floor

**Problem.** At 30,000 requests/s each, gateways took 31 to 35 µs a request over HTTP/1.1 and 14 over HTTP/2. The aims were 22 and 7. Both are missed.

## The floor

A responder in C turns every 2 ms like a gateway. It reads 150 bytes from one of 4,000 connections, and writes 400 after 4 to 120 ms. At 25,000/s, on a core where the gateway took 22.5 µs:

| It uses | µs a request |
|---|---|
| `epoll`, one `recv` and one `send` | 12.0, 13.8 |
| The same, edge-triggered | 11.9, 12.4 |
| Its sends in one `io_uring` submission | 13.7, 13.6 |
| Its reads too | 13.5, 13.5 |
| Multishot reads on registered files, and no `epoll` | 11.6, 11.0, but it served only four fifths of the requests |

So batching submissions does not pay. Entering the kernel is 2% of the profile, and the rest is cold sockets and delivery on loopback. An answer that takes over 40 ms also costs a bare acknowledgement, which no option defers.

One request over HTTP/1.1 made one read and one write, and for a write one `TCP_INFO`. It made no `epoll_ctl` and no read that finds nothing. It allocated about nine objects, of 600 bytes in all over HTTP/2.
A turn adds a wake-up, a write and two reads for each store, and about six calls to wait.

Over HTTP/2 a balance costs 4.8 µs on a core that seldom sleeps, and the reference mix 8 to 11 at 25,000/s. The difference is paid for each turn, and not for each request: system calls, and code that has left the caches in a sleep of 1.5 ms.
Longer turns would spread that, but [cost more latency than there is room for](gateway-loops.md).

## What each change gained

Single runs on this machine differed by 25%, more than any change. So two gateways ran at once on one core, each with 14,000 requests/s over HTTP/1.1, 11,000 with TLS or 20,000 over HTTP/2. They then share the noise. Each row has three such runs.

| Change | HTTP/2 | HTTP/1.1 |
|---|---|---|
| A page is decoded into memory that is used again, and a command is pooled. That leaves 400 bytes of 600 | -4, -5, -2% | |
| A batch's slots, jobs, exchanges and cells are prefetched in passes, and no exchange is touched for another's sake | -5, -3, -4% | |
| The heap is in huge pages, with the part that was in use at the start | -5, -5, -5% | -1, -2, -3% |
| A stream is checked as it arrives, so that all share one request's memory | -3, +1, -5%; 5.6 and 5.3 µs fell to 4.9 and 4.8 on a full core | |
| No `TCP_INFO` if the loop looked at every socket within 10 ms | | 0, -2, +1%; it had been 1.3% of the profile |
| A connection's TLS state is prefetched, down to its keys | | With TLS: -4, -6, -7% |

The first row was measured with strings that pointed into the reply. Pure packages may not use `unsafe`, so those are copied again.

| Tried and dropped | Why |
|---|---|
| A profile-guided build | +1, -3, -2% |
| Copying pages without decoding them | They must become JSON somewhere. Decoding is 1.4% of the profile and rendering 4% |
| Prefetching a router's messages | 1.28 and 1.74 million a second on four cores, against 1.39 and 2.05 without |

After these no function of ours has 2% to itself. What is left would take a parser, a decoder of headers and a JSON reader of our own, for 1 to 3% each.

## When to start a second loop

A second loop pays for every turn again, and one run at 30,000/s took 18.0 µs on one loop and 24.4 on two. So 588500a1 started it at 85% of a core, and not at 60%. **That was taken back.**
These ran in turn on 32 quiet cores, by `cellgate bench --users 1000000 --entries 2000000 --stores 1 --gateways 1 --rate 150000 --warmup 3s --duration 5s --cut none`. All passed the check, with no failure.

| | Gateways, µs | p99 above the floor, ms: reads | Writes |
|---|---|---|---|
| HTTP/1.1, from 85% | 29.2, 26.6, 24.6 | 25.6, 22.3, 18.0 | 50.5, 37.1, 33.2 |
| **HTTP/1.1, from 60% (kept)** | 29.8, 27.6, 26.3 | 17.9, 16.8, 16.0 | 37.4, 35.6, 34.2 |
| With TLS, from 85% | 33.1 | 25.3 | 50.5 |
| HTTP/2; with TLS | 11.1; 10.6 | 15.4; 14.3 | 31.9; 29.4 |

The responder took 14.3, 10.9 and 9.6 µs there. A lone loop saved only 1 µs, and added 2 to 8 ms to the tail.

That is also some evidence on why HTTP/1.1 has the longer tail. The protocols' medians are within 1 ms, and the tail follows how full a loop is: a turn that reads 30 sockets and writes 30 leaves little of its 2 ms for a burst or a collection.
The generator's loops have the same shape. We did not separate their part, nor try three loops. Ten of the milliseconds are in the median of both protocols, where a gateway's two waits account for about three.

## Four cores

Thousands of requests a second from a process pinned to one core and to four, on 32 cores whose host was crowded: they waited for it 2 to 6 s in each second. The gateway had the reference mix, and only statuses were checked.

| | One core | Four | Ratio |
|---|---|---|---|
| Gateway, HTTP/1.1 | 36, 34, 32 | 109, 135, 114 | 3.0, 4.0, 3.6 |
| Gateway, HTTP/2 | 113, 129, 123 | 352, 360, 361 | 3.1, 2.8, 2.9 |
| Router | 593, 663 | 1,395, 2,050 | 2.4, 3.1 |
| Router, with the last change below, on a quiet host | 918 | 2,924 | 3.2 |

The router's benchmark failed at once in the other rounds, each soon after a `bench` of 75,000 connections. We guess that no port was free, but had not kept its message.

We had guessed that the router lost its time in passing messages between cores. It was other things:

- **Its benchmark was the limit.** With 48,000 requests in flight, even one core slept for a fifth of the time. It now has 160,000, and reports the cores in use.
- **The ring of attempts shrank between batches and grew again in each.** Its new pages faulted, and each fault interrupted the other cores: 5% of one core and 11% of two. It now shrinks by a fading peak.
- **A loop slept out its round on a full inbox.** Two cores were 73, 90 and 74% busy, and with an end to that sleep 91, 92 and 94%.

## Eighty gateways on a host

Twenty HTTPS gateways and their router shared a core, at 75 requests/s each. A request cost 200 to 220 µs in its gateway and 34 to 43 in the router.

| | For each request | For each idle second of a gateway |
|---|---|---|
| Wake-ups of a gateway | 2.5 to 2.7, of which 0.4 are the idle ones | 30, which take 1.5 ms: ten looks at the clock, and Go's timers and monitor thread |
| Wake-ups of the router | 0.2 to 0.3 | |
| Packets sent by the host | 3.8 | |
| System calls | 24, of which 11 wait or poll | |

Two wake-ups and three packets are the least for a request that is alone, so at most a fifth is waste. Each wake-up costs about 90 µs, nearly all in cache misses.

| Change | Gateway, µs | |
|---|---|---|
| None | 220, 201 | |
| Huge pages | 196, 196 | Kept. They take about 3 MiB more |
| The poller's bell by raw calls | not timed | Kept. The ordinary ones woke Go's monitor thread several times a second |
| Turns of 6 ms | 224, 166 | |
| Turns of 12 ms | 171, 169, with 1.6 wake-ups | Not kept |

Long turns could follow the host's load, as its router's do. But they would add 12 ms to the mean request and up to 36 to an outage, on the very hosts where that misses its aim, to save a fifth of cores that are not full.
A host that does fill batches by itself, at 36 to 42 µs. The cure remains fewer processes.
