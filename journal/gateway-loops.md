# A loop for each core, and a full host that keeps serving

**Problems.** One loop and one mutex held a gateway to two or three cores, and a router to one. On the lean cluster a full HTTPS host of 80
gateways fell to under half its rate in a storm, and routes took seconds to reach it. A frozen router cost callers up to 1.2 s.

Figures marked *shared* are from four cores of a machine with a load average of 50 to 130. Trust only large gaps in them.

## The design

| Choice | Kept | Not built, and why |
|---|---|---|
| Links | One set for the process. Any loop reads them and sorts the replies into inboxes, by the loop's number in each attempt's id | A set for each loop shares nothing. But a loop starts when the load jumps, which is when stores ration handshakes, and each store would hear from four times the senders |
| How many loops | As many as the threads that the load needs: a second at 60% of a core. [Later is worse](gateway-costs.md#when-to-start-a-second-loop) | One for each core always: each pays a wake-up and a packet to each store at every turn |
| Connections | Dealt in order, and dealt again as each comes to rest after the number has changed | `SO_REUSEPORT` cannot move one, and may hash a few HTTP/2 connections onto one loop |
| Routing state | A whole core for each loop, which copies the first one's routes and paths when it wakes | One shared uplink would need a lock for each request, or messages for each sign of life |

a1363f99 has the gateway, and 62934f09 moves what a router shares with it into package `shard`. Before them a turn was split among helper threads, and waited for the slowest.
The price is that each busy loop probes and subscribes for itself, and has its own limits on held requests and its own page window.

Thousands of requests a second from a process pinned to one core and to four, in three runs on 32 cores. The gateways' machine often had its cores taken away, hence the spread.

| | One core | Four | Ratio |
|---|---|---|---|
| Gateway, 37f6551, HTTP/1.1: 1,200 callers a core, 70% balances, 10% pages, 20% deposits | 31, 43, 27 | 91, 54, 86 | 2.9, 1.2, 3.2 |
| Gateway, 79b35ebe, the same | 24, 36, 51 | 141, 109, 146 | 5.8, 3.0, 2.9 |
| Gateway, 79b35ebe, `h2load`, reads only | 127, 107, 159 | 448, 443, 351 | 3.5, 4.1, 2.2 |
| Router, 843e3322, `BenchmarkCapacity` | 838, 890, 839 | 1,958, 2,041, 1,843 | 2.3, 2.3, 2.2 |

Only statuses were checked in these. **The router missed the aim of 3.2,** and was [profiled only later](gateway-costs.md#four-cores). One guess is that a message is mostly decoded on one core and forwarded on another.

The whole cluster at 130,000/s, by `cellgate bench --users 200000 --entries 1000000 --rate 130000 --cut none --warmup 3s --duration 4s` on 32 cores, in turn. Each run passed the check. Stores changed too.

| | Gateways, µs | All servers, µs | p99 above the floor, ms: reads | writes |
|---|---|---|---|---|
| 37f6551 | 61.8, 61.7, 60.9 | 118, 115, 114 | 17.3, 14.2, 17.5 | 29.7, 26.9, 32.9 |
| 843e3322, with turns of 4 ms | 32.7, 32.3, 32.7 | 75, 74, 74 | 19.0, 17.5, 18.0 | 41.8, 37.1, 38.2 |
| The same over HTTP/2 | 16.8, 16.2, 15.6 | 60, 57, 56 | 16.3, 15.8, 15.8 | 36.3, 35.2, 34.9 |

That is past the bounds of 15 and 30 ms, and a request waits for a turn twice. So **turns are back at 2 ms.** That gives up the 1 to 3 µs shown below. This table was not run again.

## What each change gained

One gateway on one core, µs of its CPU for a request of the reference mix, *shared*.

| Change | Before | After |
|---|---|---|
| A raw call for `TCP_INFO` (e4ace209). The ordinary one woke Go's monitor thread for each write. Five gateways, 45,000/s in all | 42.4 to 48.6 | 38.7 to 44.0 |
| Replies read in the loop's turn, and not by a goroutine for each link; counters for each loop (a1363f99). 12,000/s | 29.8 | 27.5, 27.0 |
| Turns of 4 ms, not 2, while one loop is enough (79b35ebe). 13,000/s | 23.8, 22.1 | 21.0, 21.6 |
| The same over HTTP/2 | 15.6, 15.5 | 12.3, 12.6 |

The ring of attempts, the reuse of jobs and messages, and ticks that pass over cells (62934f09) were not timed alone. Routing was 11% of the profile before them, so they gained under 3 µs.

At 13,000/s, in turn, 37f6551 took 30.1 to 30.5 µs, and 45.7 to 48.5 with TLS. 843e3322 took 20.5 to 21.5, and 36.9 to 42.2; over HTTP/2, 11.9 to 12.1, and 12.4 to 12.8.
TLS is dear over HTTP/1.1 alone, probably as each connection's keys and buffers have gone cold.

**What is left is mostly cold caches.** The kernel has 45% over HTTP/1.1, and no function of ours has over 2% to itself. The same code costs 7 µs over HTTP/2 when its core never sleeps.
Rendering and decoding results are 6% together, so pages are still decoded at the gateway.

**Many processes stay dear.** Twenty HTTPS gateways and their router, at 75 requests a second each, cost 240 µs a request before and 249 after, *shared*. We had expected
timers and extra wake-ups to be the cause. An idle gateway takes 1.2 ms a second, which is 16 µs of that. The rest is two wake-ups for each request, each into cold caches: a third
in the kernel, a fifth in Go's scheduler and poller. Only fewer processes remove those. A full host batches by itself, since each process waits for the core, and then costs 30 to 45 µs.

## A full host

Twelve HTTPS gateways and their router on 40% of a core, *shared*. Capacity is what 1,600 patient callers get. New callers, with no connections, then offer 60% of it for 2 s and three times
it for 8 s. They hang up after 1 s, try three times, and dial whenever they have no idle connection, up to 6,000. Two cells are moved in the storm.

| | Capacity/s | Worst 5 s | Last 5 s | Failures end after | A route, from the site's router to a gateway: median, longest |
|---|---|---|---|---|---|
| 37f6551 | 11,500 | 53% | 53% | over 5 s | 131, 252 ms |
| e96f6482 and later | 13,200 | 72% | 86% | 2 s | 30, 68 ms |
| The same, with three sites | 13,200 | 81% | 89% | 2 s | |

Twenty gateways on a whole core of another machine, with up to 14,000 connections, served 53, 64 and 35% in their worst 5 s on 37f6551, of 13,200 to 17,000 a second. On 79b35ebe
they served 49, 59 and 71%, of 20,900 to 27,100, and in two runs failures had not ended after 4 s. That machine's cores were often taken away, and most in the worse runs.

**The aim of 85% in the worst 5 s was missed,** until [the door was mended](bugs/full-host-lets-too-many-in.md). Over HTTP/1.1 a host serves its connections divided by their latency. Going from 60% to all of its capacity took about 1,000 more
handshakes, which is over a second of its time. So a storm's first seconds are spent on those, whatever the rule.

- **The router must come first.** It has a part in every request, and an equal share with 80 gateways is too little. It now raises its priority, or its unit does. Timing it from the gateways stays, for where that is not allowed. This was not timed alone.
- **A fixed share for handshakes was wrong both ways.** One for 128 requests took 13% of a lone gateway that had all the callers it could serve. Yet a host of many, with small turns, needs more callers to be efficient. The ration is now the square of the turn's size over 16, from 16 to 512.
  Over 2, and held to in every turn, it served 79 and 82% against 81%, and failures went on for 1 or 2 s longer.
- **Refusing does not relieve a gateway.** A refusal costs half an answer, and the caller returns at once, so three times the capacity with three tries would fill the core with refusals. It closes connections instead, in proportion to the excess wait,
  and refuses only what has lain for half of its caller's patience. The storms above seldom reach that, as the door holds. `TestAFullGatewayRefusesInTimeAndKeepsOnlyTheCallersThatItCanServe` does.
- **`/readyz` does not fail for load,** or a balancer would take every full host out. `/readyz?room` does, for those who ask.
- Keeping the listener's queue short for as long as the loop is behind showed no gain. Accepting and closing were 1% of the profile.

## A lost router

A silent router was given up after 360 ms, and then only if something had been sent since its last word. A gateway then paused 40 ms on the router's `Unknown`. Since 92e9582e it takes 200 ms if another
can stand in, an overdue attempt also starts the pings, and the first retry is at once. A loop now reads its links just before its tick, so its own lateness is not taken for a router's silence.

| The slowest answer in a drill, *shared*, one run each | Before | After |
|---|---|---|
| `site-router` | 0.73 s | 0.49 s |
| `host-router` | 0.60 s | 0.57 s |
| `concentrator` | | 0.44 s |

Those include the write itself, which takes up to 0.2 s.

A gateway with no further request was slower. If its router froze just after answering a ping, the next came only when the write was overdue, at up to 0.6 s. Through routers that is now 0.2 s, and a test freezes the router at each moment of a write.
The three drills each took 0.49 s just before that change.
