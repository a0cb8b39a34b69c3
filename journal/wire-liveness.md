# Finding dead links among 160,000 quiet ones

**Problem.** A cut is silent, and TCP's retransmissions back off for so long that a healed site could stay away for many seconds.
Links must be closed and dialled again. But 2,000 gateways and 80 stores have 160,000 links, most of them nearly idle.

**Options,** reasoned about and not measured:

- TCP keepalives or `TCP_USER_TIMEOUT`. A proxy answers them, and so does the kernel of a frozen process.
- A ping on every link each second: 320,000 frames a second, more than the requests.
- A ping after an unanswered write. It queues behind a snapshot on a slow link, which then looks dead. A store's reply is also
  always unanswered, so every request on a quiet link would cost two more frames.
- **Chosen:** whoever hears owes any frame within half a second, and only the gateway watches its own link. Request and reply
  need nothing more. Time is counted in ticks, so a frozen process blames nobody.

**Measured** in the lab at twice the delay, with 2% loss and 20 ms of jitter, on a busy machine. After five cuts of 5 to 9 s, a
store had ten connections to members again 0.52 to 0.94 s after the heal. In three runs of 25 s with no cut, one connection in the
whole cluster was closed as silent; the cause was not traced. That costs a new handshake and the messages in flight.

**Guessed wrong.** Two nodes that dial each other at once keep both connections, since closing one loses messages. Two of the five
cuts took over 5 s to notice, not 3, which fits a link giving up on one connection and then waiting again on the other. Now
silence closes both, and five more cuts were noticed in 2.4 to 2.9 s and healed in 0.57 to 1.34 s.

**Handshakes.** A limit on how many run at once was the first idea. A handshake mostly waits for the network, so a low limit
throttles distant peers and lets a few slow ones hold every place. The limit is a rate instead, with separate queues for gateways
and for other nodes. It began at 750 a second for each core; a handshake then measured 1.9 ms for both ends, so it is now 500,
about half a core. Turning off the post-quantum key exchange gave 1.5 ms, within the runs' spread, and it stays on.

**A fixed rate was still too much.** Half a core is more than a small container has. In these runs 2,000 connections with a gateway's
certificate dialled one loaded store at the same instant, and redialled as gateways do. One run each, on four cores of a busy machine:

| Design | A quarter of a core, 6,000 requests/s in the cluster | One core, 10,000 requests/s |
|---|---|---|
| 500 a second (`08479b0`) | The store was failed over: **103 cells moved** | Worst second's p99 327 ms, from 170. All in after 4.2 s |
| A turn that is put off when its own timer is late | No move, but p99 up to 1.3 s, and 12 failures | |
| That, and a yield after each `accept` (chosen) | No move or failure, p99 up to 507 ms. 491 were in after 10 s | 200 ms. All in after 8.7 s |

The guess was that the cryptography is the cost. But in a profile of the last row, accepting and reading first messages that were then
refused took as long. And since Go runs goroutines in order, 2,000 new ones stood before the store's loop; that is what the yield mends.
Remembering verified certificates would save about a fifth of a handshake, by its profile, and was not built.

**A place in the line.** A gateway that had waited 2 s was refused, and dialled again. Where a packet costs 100 µs, each such round costs ten of
them and brings nobody in. It now waits for up to 25 s. We expected much from that, and got little. On 57 one-core machines, with 2,000 gateways
restarting under 7,000 requests/s, one run each:

| | Refused after 2 s | Keeps its place |
|---|---|---|
| Failed at a store (`overloaded`, `cell_unavailable`, `outcome_unknown`) | 713 | 176 |
| Failed because the gateway was down | 17,431 | 15,480 |
| Segments a second at the median store | 10,695 | 9,605 |
| Cells moved | 0 | 0 |

The restart itself took 20 s on hosts with 80 gateways each, so no store met the whole crowd at once. The first version also broke the sign
that keeps cells from a crowded store, as that counted arrivals, and they now all came in the first second. Failback began after 3 s and not 8, and
331 requests were shed. It now counts turns.

## Limits of a connection

- A connection queues 16 MiB, and drops what comes beyond that. A sender that hears nothing for 2 s (a gateway, 3 s) dials again, and looks the host's name up afresh. If that takes over a second, it dials the last known addresses, and the next dial has the answer. A name's addresses are tried 250 ms apart, and one that has failed goes last for a minute.
- A packet costs as much as several requests, so busy nodes gather messages: for up to 2 ms in a gateway, 6 in a router, 8 in a store, and 50 between cells. Heartbeats never wait. From about 25 stores, messages between cells may go through a relay in their site, and another way after a second if that loses them.
- Each end's hello has the cluster's version and the latest that its program supports, and a rise goes ahead of the next message. Two nodes part unless each supports the other's version. A gateway's word raises no version.
