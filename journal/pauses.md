# Why a small machine stands still

**Problem.** No rate met the p99 limits on one-core virtual machines, and in every run some hosts showed 25 to 48% of stolen time. We blamed other tenants, and so thought that nothing could be done.
But routers had a median of 14%, where gateways' hosts had 2. Neighbours would not choose by role.

**The measurement.** 48 such machines ran one kind of work at a time, with no Cellgate. A real-time thread slept 5 ms at a time for 8 s, and noted each wake that was over 5 ms late.
Figures are the median host, the ninth decile and the worst.

| Work | Busy, % | Stopped, % of the time | Longest pause, ms |
|---|---|---|---|
| None | 3, 3, 4 | 0, 0, 1 | 2, 3, 22 |
| Computing | 81, 81, 82 | 0, 0, 2 | 1, 3, 10 |
| 6,000 wake-ups a second | 5, 6, 7 | 0, 0, 1 | 1, 2, 15 |
| 200 syncs a second | 8, 17, 24 | 0, 0, 0 | 1, 3, 11 |
| 4,000 packets a second, in and out together | 34, 42, 51 | 0, 0, 1 | 1, 3, 34 |
| 6,000 | 46, 51, 60 | 0, 0, 6 | 3, 19, 28 |
| 8,000, on 40 links | 54, 60, 68 | 0, 4, 29 | 12, 25, 48 |
| 8,000, on 4 links | 51, 54, 69 | 4, 12, 17 | 20, 30, 110 |

**So we stopped ourselves.** A machine can compute at 80% without a pause, but stands still at 54% if the work is packets. A packet costs 65 µs inside, and about as much again outside, from the same
quota. Neither the number of links, nor syncs, nor wake-ups matter. The budget is about 5,000 packets a second beside a process that takes a fifth of the core.
One host in 48 did lose a quarter of its core to others, and that made it slow without stopping it.

Two changes followed: [a third level of routers](routers.md#the-third-level), and [fewer packets for transfers](store-packets.md#transfers). The median host of every role then stood still for 0% of the time.

## The receiver sets the pace

Each node's window followed its own load. That is enough while all machines are alike and equally busy, as in every run so far. Then we put one-core stores behind large, idle gateways and routers, to fill the stores alone.
Those senders wrote each request at once, and a store was 85% busy at 4,000 requests/s. A slow host among equal ones has the same trouble: it can send less, but not receive less.

So a store or a site's router now tells its peers how long its rounds are, in a five-byte frame that rides with other data, and they write as seldom. Nothing else changed between these runs of 11 s:

| One-core machines | Before | After |
|---|---|---|
| Five stores at 4,000 requests/s each: busy; p99 above the floor, reads and writes | 85%; 163, 306 ms | 53%; **46, 92 ms** |
| The same at 8,000 | 92%; 312, 408 ms | 68%; 85, 189 ms |
| A router with 55 links, offered 60,000 requests/s: served | 20,200 | 45,800 |

A field in `Credit` would have done for stores, but a concentrator sends none, and a router must also slow its stores' replies. A host's router announces nothing, since loopback packets are cheap and its gateways would need timers.
Stores announce nothing to each other, so a failover's messages never wait. Windows still stop at twice their usual length, which is too short for a router with 55 links: it stayed full at 20,000 a second.

## What is left of a read's time

At 150,000 requests/s a read is 39 ms above the floor at the median. We timed bare TCP handshakes along its way, under that load:

| Part | Median, ms | Ninth decile |
|---|---|---|
| The load host to the gateway and back, which the floor leaves out | 7 to 9 | 13 to 15 |
| Two hops in the site | 3 to 7 | 5 to 14 |
| The wide area, above its set delay | 0 to 3 | 1 to 11 |
| Six waits for a round, by arithmetic | 22 | 32 |

The network alone thus takes 10 to 19 ms that the floor does not count, and its longest of 150 tries was 20 to 40 ms on each hop. Halving the waits doubles the packets, which brings the pauses back: that run had the same median and a worse p99.
A third of the rate changed nothing either (36 and 99 ms). **So 50 ms at the 99th percentile is out of reach on these machines with this many links,** by any setting that we tried.
Machines with more cores have no such quota to meet, and [need no windows](results-to-37f6551.md#one-large-machine-against-earlier-commits-and-peers).
