# A late push, many moves, and a lock that 2,000 gateways queued for

All runs had 2,000 gateway processes and 2,000 requests/s on sixteen cores of a shared machine, unless they say otherwise.
[Overload](../docs/overload.md#routing-with-2000-gateways) has the present figures.

## A late push

`bb918b5` takes from gateways every source of routes but their own member's push. With that push delayed by 10 s, no write that was sent to a stopped
cell in the 6 s after the cut ended its outage, and half as many requests were served. The check still passed: fencing does not rest on the push.
From 5 s after the cut the waiting gateways took nine cores, the machine was starved and stores were declared dead, so the rest of that run says nothing.

Gateways that also ask the cell's stores, and learn from refusals, had an outage of 0.93 s under the same delay.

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
The moves share two Raft entries, so their number hardly counts. A controller that moves one cell at a time was not built: at 100 to 170 ms
a move it would take 10 to 17 s.
