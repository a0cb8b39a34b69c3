# A late push, many moves, and a lock that 2,000 gateways queued for

All runs had 2,000 gateway processes and 2,000 requests/s on sixteen cores of a shared machine, unless they say otherwise.
[Later runs](results-overload.md#routing-with-2000-gateways) have the first release's figures.

## A late push

`bb918b5` takes from gateways every source of routes but their own member's push. With that push delayed by 10 s, no write that was sent to a stopped
cell in the 6 s after the cut ended its outage, and half as many requests were served. The check still passed: fencing does not rest on the push.
From 5 s after the cut the waiting gateways took nine cores, the machine was starved and stores were declared dead, so the rest of that run says nothing.

Gateways that also ask the cell's stores, and learn from refusals, had an outage of 0.93 s under the same delay.

## Timing the push

The first figures, 68 to 425 ms, ran from each member's applying a commit to the last confirmation. They included a wait of 20 ms and left out the
commit's trip to the member. Members and gateways now log each table, and `scripts/strain` compares the times. On a quiet machine, before confirmations were
[made cheaper](controller-routes.md), the worst push was 171 ms in a failover and 122 ms in a failback, at 20,000 requests/s. Afterwards the same machine gave both
better and worse, so that change is not shown to shorten it: 2,000 processes on eighteen cores mostly measure the wait for a core.

With the leader killed just after a commit, 5 gateways had it only after 208 and 451 ms, which is about when the next leader took over.

## The lock

The first heal with 2,000 gateways stopped every cell for about 40 s. Three seconds after it stores were declared dead, and later
stalled, while they used a seventh of a core.

A store answered a gateway's question about routes under the lock that beats and workers also take, and made the system call there.
The heal's handshakes slowed the machine, and slow requests make gateways ask. The likely course is that thousands of readers then
queued for the lock, beats came late, cells were isolated, and so every gateway asked five times a second. That was inferred from the code and the stalled workers,
not from a profile.

Routes are now read without the lock (`6c78f96`). The same run then had no failure at a surviving site and no wrong move. That is
one run each, and the machine was less busy for the second.

The run also showed that a pace set during a long stall could take minutes to end. It now ends after 8 s without a queue.

Subscriptions and the push still took that lock, and the store kept the routes three times. The herald now reads the lock-free table and has a lock of
its own (`f95d376`). That is 21 more lines, not fewer, and the push is no faster for it: with 1,000 gateways and three stores a site, a failover's
median push was 128, 187 and 135 ms before, and 122, 178 and 199 ms after. No run had shown a beat delayed by this path.

## Every gateway at once

On [560 machines](results-many-machines.md#the-large-run) a restart of all gateways failed 224,333 attempts, and the last had its routes after 11 s. We took that for
the line of handshakes. We no longer had the failures' codes, so two labs stood in, on 11 cores of a shared machine. In both the generator was patched to ask
`/readyz` about as often as a trial's does (`readyGap` of 500 µs).

**Most failures are probably of gateways that are not up.** A refused connection fails at once, and a polite caller tries six times, so each second with no gateway fails
three to four seconds' worth of requests. At the large run's 31,400 a second, two such seconds would make the whole figure.

```sh
strain -gateways 200 -pin store=15-16,controller=17,gateway=18-22 -quota 0.1 -rate 2800 -duration 20s -steps '3s restart-gateways'   # 3 stores a site
```

There the stores were about 80% busy, no cell moved, and 93 to 99% of 40,000 to 57,000 failures had reached no gateway. The last gateway had its routes after 15 to 22 s, only
1 to 2.5 s before it was ready. Routes do wait in the same line as everything else, but they are of no use without the connections.

**The rest wait their full 5 s for a connection.** To see them we kept the 80 stores, and scaled the crowd: 200 gateways, and `turnstile.gap` patched to 60 ms for them, so
that a line lasts 12 s. The gateways were down for under a second, which failed 3,800 to 5,900 attempts in every design.

```sh
strain -gateways 40 -quota 1 -rate 2500 -duration 22s -steps '2s restart-gateways'   # 16 stores a site
```

| Design | Failed in a gateway | A tenth, and half, were ready after | Last routes |
|---|---|---|---|
| As it was | 6,092, 5,793, 6,004 | 12.5, 13 s | 1.8 s |
| **Drop only the held messages that are 5 s old** (`07883e2`, kept, and part of all below) | 5,051, 4,592, 4,018 | 12.7, 13.2 s | 1.8 to 2.7 s |
| A gateway dials all stores at one time of its own (`5fa3109`) | 5,157 | 7.9, 11.9 s | 1.7 s |
| No spread of dials | 6,104 | 11.4, 12.9 s | 3.5 s |
| One time, and a rank that orders every store's line alike (`50850b4`) | 4,403, 4,333, 4,199 | 2.7, 7.4 s | 13 s |
| Questions and probes go by a store that is connected | 5,076, 5,472 | 12.8, 13.5 s | 1.9 s |
| A request for an unconnected home goes at once by a neighbour | 1,642 | 12.6, 13.5 s | 1.7 s |

The kept change mends a bug: when a link's first message had waited 5 s, all that came after it were dropped too. In the first lab its gain is lost in the noise: 288, 2,963 and
1,027 failed in a gateway before, and 483, 1,063 and 3,954 after.

We expected the most from the rank. Each store has an order of its own, so no gateway is ready until nearly all are, and a balancer has nowhere to steer. With a rank they are ready
one after another. But the requests of the first seconds are then stuck in gateways that come last, and the result depends on the balancer:

| Failed in a gateway, when callers | By arrival | By rank |
|---|---|---|
| never use one that is not ready, if any is | 4,409, 4,474 | 2,644, 2,876 |
| ignore readiness | 4,282, 4,731 | 6,936, 7,533 |

It would also have let a stranger claim the head of the line. Going by a neighbour wins while stores are idle. In the first lab it gave 204 against 278, one run each. On small hosts a relayed
request takes packets from the handshakes, and such traffic [has caused a collapse](real-machines.md#a-small-overload-became-a-collapse), so it was not kept without a run on them.

Cheaper handshakes would not help much. Resumption needs a ticket, which a killed gateway has lost, unless it keeps a secret on disk. `BenchmarkHandshake` gave 0.87, 0.86 and 1.09 ms
for both ends, and 0.70, 0.82 and 0.90 ms without the post-quantum exchange. That saves a store under 0.1 ms, which is the price of one packet on those machines.

## Counting gateways

`status` showed 5,479 gateways for 2,000. Each source that a gateway tried counted it for 5 s, and so did those of its last life. Giving gateways an identity, and having the leader
merge sets of them, would be exact, but changes the wire and puts thousands of ids in gossip. Instead a gateway asks only the source that feeds it to count it, in a field that
`Subscribe` had for stores, and sources forget closed connections (`a4a6826`). In the second lab the highest count for 200 fell from 1,007 to 202. The rest is that stores report once a second,
each at its own time.

## Many moves

With 5 gateways and 10,000 requests/s, 102 cells went from `isolated` to `open` in 173 to 176 ms, and the slowest of them alone in 169 to 172 ms.
The moves share two Raft entries, so their number hardly counts. A controller that moves one cell at a time (`8c04b3a`) reopened the last of
them 18.7 to 18.9 s after the cut, in three runs at 2,000 requests/s, against 0.36 to 0.43 s.

## Growth on one machine

Each store had one thread and 1,000 requests/s, with ten gateways in all, on a quiet machine. One run each.

| Stores | Stores' CPU for a request | Controller, in cores |
|---|---|---|
| 5 | 331 µs | 0.79 |
| 20 | 315 µs | 0.97 |
| 80 | Not measured: the machine sent only 26,000 of 80,000 requests/s | 0.93 |

On earlier code, at 800 requests/s for each store, it was 319, 317 and 243 µs, the last with a fifth of the load unsent. So a store's own
cost does not grow up to 20 stores, and showed no sign of it at 80. But at this load most of it is the cost of being awake. This is no
measure of capacity, and packets are nearly free on one machine. On [real machines](real-machines.md) they were the limit.
