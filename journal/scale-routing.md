# A late push, many moves, and a lock that 2,000 gateways queued for

All runs had 2,000 gateway processes and 2,000 requests/s on sixteen cores of a shared machine, unless they say otherwise.
[Overload](../docs/overload.md#routing-with-2000-gateways) has the present figures.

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
