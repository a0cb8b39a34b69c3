# Gateways straight to every store, or through relays

## The problem

With 2,000 gateways, a store reads and writes each request on a connection of its own, so nothing is batched, and it keeps 2,000
connections. A few relays in each site could batch the traffic between sites.

## What was built

`45319de` has each gateway connect only to its own site's store, which passes requests on to the others by the path that already
serves for cut links. It does not fall back if that store dies, which a real relay design would have to.

One run each with 2,000 gateways and 6,000 requests/s, on sixteen cores of a shared machine:

| | Straight | Relayed |
|---|---|---|
| Stores' CPU | 3.32 cores | 3.64 cores |
| Gateways' CPU | 4.18 cores | 4.21 cores |
| p99, by second | 166 to 177 ms | 168 to 176 ms |
| Largest store after 15 s | 194 MiB | 144 MiB |
| Write outage, at 2,000 requests/s | 0.60 to 0.97 s (three runs) | 0.78 s |

## Decision

Straight. A gateway that sends a few requests a second has nothing to batch, so the relay pays the read and the write that the home
saves, and the hop comes on top. What it saves is 34 KiB a connection, and it puts a process that can fail in front of 400 gateways. The
10% in CPU is within this machine's noise, so the finding is only that relays gain nothing.

## Again, on small machines

There a store runs out of packets at about 1,150 requests/s, so we looked at relays a second time. The same 15 stores took 600 requests/s each
through all 2,000 gateways, and then through 25 of them, which is what relays would look like to a store. Its host received 2,310 to 2,640 packets
a second in the first case and 2,110 to 2,570 in the second, and was as busy. At 24 requests a second on a link there is still nothing to
batch, and only some acknowledgements are saved.

Batching needs hundreds of requests a second on each link, and so relays that each serve only a few stores. But then a gateway needs a link to every
relay, and the relay pays the four packets for a lone request that the store paid. The machines would do more as stores. At
[ten times the size](results-overload.md#at-ten-times-the-size) the number of connections, and not packets, makes the case for relays.
