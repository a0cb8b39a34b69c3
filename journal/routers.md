# Routers

## The problem

With every gateway connected to every store, a link carried about one request a second. Nothing batched, each request cost a store
about six packets, and [we concluded](large-runs.md#why-not-150000-requestss) that a one-core store could carry 800 to 1,300 a second and the
machine was the limit. That was wrong: the same stores carried 3,750 a second from five senders. The limit was the fan-in.

## The roofline

Measured on the one-core machines, with `perf` on the whole host and each socket's own counts of segments:

| Cost | Measured |
|---|---|
| A packet in or out, a bare acknowledgement too | 55 to 75 µs, nearly all in the host's tunnel and kernel |
| A machine's usable share | About 65% busy. Past that its quota throttles it, which shows as stolen time and pauses of tens of ms |
| So a machine's packets | About 5,500 a second in comfort. It is full at 9,000, where its tunnel starts to batch by itself |
| A request in a site's router | 20 µs of process time, and no sync |
| A request in a gateway that serves 75 a second | 250 µs, against 35 in a busy one: two wake-ups, each with cold caches |
| A request in a host's router | 80 µs |

| Role | Packets a second | Bound |
|---|---|---|
| A gateways' host | 3.6 for each request, with its caller: the request, the answer and their acknowledgements. An answer takes longer than the 40 ms for which Linux delays one. Then about 1,100 to the site's routers, whatever the rate | 3.6 × 65 + 330 = 560 µs a request, so 1,000 a second at 65% |
| A site's router | Two for each link and window, and a sixth more in bare acknowledgements. 38 hosts and 8 stores make 9,000 | Links over window, **not requests** |
| A store | Five links from routers, and its partners: see [its own entry](store-packets.md) | |

The site's routers are where the design is tight. A host's 1,000 requests a second, dealt to six routers every 10 ms, are under two
in a packet. More routers hardly help, since each still hears from every host.

## The design

A router shares its whole way onward with the gateway (`route.uplink`): routes, the choice of the next hop, detours and the watch for
a cut. It adds a table from its own attempt ids to its senders'. The rules that keep "refused" true are in the package's comment.

- **A lost hop needs no new status.** `Unknown` already meant "no reply will tell this attempt's fate".
- **A router's silence is told from a store's** by asking it: it is in the same site and answers at once. Two unanswered pings, 150 ms
  apart, give it up, and a closed connection does so at once.
- **A host's router subscribes to all the site's routers,** so the first to hear of a route brings it, and a dead one is found before it is needed.
- **A starting router keeps quiet until it is ready,** or senders would leave a working stand-in for it.
- **A question about a stamp is a request of epoch zero.** The fence refuses it with the store's own route, so routers forward one kind of message.
- **A host's router is never deaf to the site's.** Their replies are gathered already, and routes must not wait. That saves one window of five.

The simulator ran 4,000 seeds with routers at the first try, 3.7 million attempts, with no violation. Two mutants, a router that refuses
what it forwarded and one that restamps, are caught.

## Choices, measured

One whole site on real machines: 400 gateways on 38 hosts, six routers, 20 stores. Each row is one run of 15 s, so compare the
packets and the medians. The p99 is set by one or two hosts that lose 40 to 50% of their core, and moves by a factor of three between equal runs.

| At 30,000 requests/s | Router: busy, TCP segments in and out | Gateways' host, busy | Reads above the floor: p50, p99 ms |
|---|---|---|---|
| **Windows of 10 ms on the host and 4 at the site** | 72%, 28,400 | 58% | 29, 88 |
| The same, later | 81%, 26,400 | 62% | 39, 135 |
| Replies to hosts every 12 ms | 76%, 23,700 | 61% | 41, 591 |
| That, by TCP instead of a Unix socket | 73%, 24,300 | 59% | 39, 562 |
| That, and 16 ms on the host | 71%, 21,600 | 59% | 39, 255 |
| 10 ms at the site, both ways | 74%, 23,400 | 61% | 40, 233 |
| Four routers, replies every 12 ms | 87%, 28,000 | 59% | 49, 166 |
| Three routers, 16 ms everywhere | 87%, 26,000 | 54% | 52, 169 |

The segments include the tunnel's own, which are two for each of ours. All rows but the fourth used the Unix socket.

- **Unix socket or loopback TCP** (179aeaa, removed in 24fee36). A gateway took 1.9% of the core either way, and the host's router 6%. We had
  expected a tenth of the host. But the kernel's TCP path is warm from the callers' traffic, and what costs is waking a cold process.
- **Longer windows** save a tenth to a quarter of the packets, and lose as much in waiting as they win in queueing. The shortest stay, until a machine is [full](full-size.md#on-200-machines-11253c7).
- **Fewer routers** carry more each, 10,000 a second at no more than 87% busy, because a full machine's rounds lengthen by themselves. They cost 10 to 20 ms.
- **A router's share is by store, not by cell.** The fear was that a lost site would idle some routers. Dealing each site's stores out in
  turn removes it: every router loses the same part. By cell a store would have about 25 busy links instead of 5, some 4,000 packets a second more, which
  is more than it has to spare. That is arithmetic, and was not built.

## The third level

At full size the sites' routers were 80% busy, and [their pauses](pauses.md) set the p99. Each had 46 busy links, and under one request in every two packets: nothing was batched.
So three of a site's eight routers now **concentrate**. A host sends everything to one of them, and they deal it out to the other five, which have the stores. No router has over 18 busy links.

A concentrator is a host's router for a dozen hosts. It is the same code, and its senders fall back to the other routers as a gateway does. Three things were decided:

- **It grants no window.** Granting would have put three control loops in a row. Excess work now travels one hop, in full packets, and a dozen hosts cannot offer more than it can refuse.
- **It is left when it alone is unready.** A host's router reaches whatever its gateways could, but a concentrator is another machine.
- **Nobody sets it.** Each node derives the split from the file: the one that leaves the busiest router fewest links, if that halves them. Concentrators have the lowest ids, so differing files make no circle.

The same 300 machines at 150,000 requests/s, 15 s each. "Stopped" is the time for which a real-time thread woke over 5 ms late.

| | Median router: busy, stopped | Median gateways' host, busy | Reads above the floor: p50, p99 ms |
|---|---|---|---|
| Two levels | 66 and 66%, **14 and 13%** | 58 and 59% | 45, 161 and 189 in the earlier full runs. These machines' figure was lost |
| Three; windows of 10, 4 and 4 ms | 64 and 66% with steal | 49 and 51% | 39, 132 and 178 |
| Three; 6, 6 and 6 ms | 57%, 1% | 50% | 39, 150 |
| Three; 8, 8 and 8 ms, and [fewer transfers' packets](store-packets.md#transfers) | 53%, **0%** | 48% | 41, 132 |
| Three; 8, 6 and 8 ms, and the log in every third round | 53% with steal | 48 and 47% | 39 and 41, **78 and 92** |
| The same at 4, 6 and 6 ms, with stores at 5 | 59%, 2% | 51% | 39, 116 |

The extra hop costs nothing: it saves more in queueing than it adds. Shorter windows gain nothing either, so they are now 8 ms on a host and 6 in the site. The p99 still moves by a factor
of two between like runs, with whichever router's host has lost a third of its core: one router carries 4 to 7% of all requests.

## What we did not build

| Design | By the roofline |
|---|---|
| Each host sends to one router, which sends to every store | A fifth fewer packets on hosts, but 30 busy links on each store |
| Two groups of hosts, each with half of the routers | A tenth fewer at routers, and five more links on each store |
| Every router both concentrates and deals out | Five hosts, seven peers and eight stores each: as many links as with concentrators, but each request waits as often, and no router can be spared |
| The dealing routers in the stores' site | One busy link for a store instead of five. But a request would depend on a router in another site, and detours and the watch for a cut would have to be redone |
| Rounds in step across a site, so that a request waits once | About 3 ms less, once each offset covers a hop's jitter |
