# A loop for each core, and a full host that keeps serving

**Problems.** One loop and one mutex held a gateway to two or three cores, and a router to one. On the lean cluster a full HTTPS host of 80
gateways fell to under half its rate in a storm, and routes took seconds to reach it. A frozen router cost callers up to 1.2 s.

Figures marked *shared* are from four cores of a machine with a load average of 50 to 130. Trust only large gaps in them.

## The design

| Choice | Kept | Not built, and why |
|---|---|---|
| Links | One set for the process. Any loop reads them and sorts the replies into inboxes, by the loop's number in each attempt's id | A set for each loop shares nothing. But a loop starts when the load jumps, which is when stores ration handshakes, and each store would hear from four times the senders |
| How many loops | As many as the threads that the load needs: a second at 60% of a core | One for each core always: each pays a wake-up and a packet to each store at every turn |
| Connections | Dealt in order, and dealt again as each comes to rest after the number has changed | `SO_REUSEPORT` cannot move one, and may hash a few HTTP/2 connections onto one loop |
| Routing state | A whole core for each loop, which copies the first one's routes and paths when it wakes | One shared uplink would need a lock for each request, or messages for each sign of life |

a1363f99 has the gateway, and 62934f09 moves what a router shares with it into package `shard`. Before them a turn was split among helper threads, and waited for the slowest.
The price is that each busy loop probes and subscribes for itself, and has its own limits on held requests and its own page window.

SCALING
## What each change gained

One gateway on one core, µs of its CPU for a request of the reference mix, *shared*.

| Change | Before | After |
|---|---|---|
| A raw call for `TCP_INFO` (e4ace209). The ordinary one woke Go's monitor thread for each write. Five gateways, 45,000/s in all | 42.4 to 48.6 | 38.7 to 44.0 |
| Replies read in the loop's turn, and not by a goroutine for each link; counters for each loop (a1363f99). 12,000/s | 29.8 | 27.5, 27.0 |
| Turns of 4 ms, not 2, while one loop is enough (79b35ebe). 13,000/s | 23.8, 22.1 | 21.0, 21.6 |
| The same over HTTP/2 | 15.6, 15.5 | 12.3, 12.6 |

The ring of attempts, the reuse of jobs and messages, and ticks that pass over cells (62934f09) were not timed alone. Routing was 11% of the profile before them, so they gained under 3 µs.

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

**The aim of 85% in the worst 5 s is missed.** Over HTTP/1.1 a host serves its connections divided by their latency. Going from 60% to all of its capacity took about 1,000 more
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
