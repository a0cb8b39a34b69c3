# Storms at a full router, and at a full gateways' host

**The problem.** In `BenchmarkStorms` a full router served 54 to 67% of its capacity in a surge's worst 5 s, and a full host of HTTPS gateways 45 to 146%. The aim is 85%.

**Method.** Each node logged its CPU time, turns, collections, door and paths four times a second. A step below is one run with every answer checked, on seven cores of a shared machine whose speed swings by a fifth. Trust only the large gaps, and the [repeated runs](#where-it-stands).

## The router

It has 2.2% of a core. So each millisecond of its work takes 46, and everything that a real router does unseen becomes a pause.

| Change | Capacity/s | Served | What the trace showed |
|---|---|---|---|
| None | 9,962 | 38% | One prompt pong released 8,900 kept requests. The router took its own long turns for queues at the stores, and kept them back in turn. It also stopped for 300 ms after each 25,000 requests, to collect them |
| A sender discounts its own delay. A ballast. A bound of 250 ms of the **recent** rate | 11,636 | **15%** | The router reads in bursts, so that rate swung from 7,000 to 28,000. Up to 13,000 were sent at once |
| A ceiling of 1,024 and 100 ms of the **usual** rate. Messages are pooled, with no ballast | 10,374 | 105% | Steady, but the pools' growth still set off a collection of 500 ms as the surge began |
| A ceiling of 60 ms; then the ballast again, and buffers that double | 12,515; 10,976; 11,051 | 75, 79, 115% | Pauses of 300 ms remained, each with one or two page faults. Clearing huge pages was 6.5% of the profile |
| Small pages, 40 ms, and newest first once the path is full | 10,672 | 87% | After 380 ms of silence the gateway gave up its only router, and sent 4,400 requests again. That cost over a second |
| The only router has 800 ms (c481535b has all so far) | 12,829; 9,912 | 110, 88% | It was now always busy, at 1.5 to 2 µs a request. A tenth of that was the first touch of a pooled message |
| **Parcels** (25b0b478) | 16,011; 14,238 | 108, 105% | |

**The ceiling** is the one change of principle. A store refuses from its own queue, so a path to it may be open until it shows a delay. A router has no such queue, and by the time that it shows a delay it has been buried.
So its window is always there. A ping follows each quarter of it, and a router that keeps up therefore takes 20,000 requests from a standing start in under 25 round trips.
The floor of 1,024 is for each sender, so many small senders are still held only by their pongs' delay.

**Pools were a mistake.** They are filled on one core and emptied on another, and `BenchmarkCapacity` on four cores fell from 2.0, 2.5 and 2.5 million requests a second to 1.9, 2.1 and 2.1.
A parcel is the bytes of one read, sorted by loop. Its loop decodes each message into the same memory. On one core and on two that gave 1.13 and 2.28 million, against 1.20 and 2.20 before any of this.

**The ballast** only moves a collection away from a surge's start. Go still forces one in two minutes, which a run of 30 s does not meet, and which would cost this router a tenth of one window.

| Also tried | Outcome |
|---|---|
| A batch of 120 ms for all senders | The model's 35 hosts served 57 to 65% of callers of 0.5 s. Only senders with over 64 in a batch now get more than 60 ms |
| The sender's own delay in the window of a full path | A gateway that swept 40,000 kept requests made its own window grow. It now counts once, in the ceiling, where a gateway with long turns needs it |
| A burst's allowance by the rate alone | 3,000 patient callers who began at once were refused 19,000 and 104,000 times. A path at its ceiling now keeps at least 4,096 |

## The host

Twelve gateways and their router have 45% of a core. A request costs a gateway about 20 µs, a turn 65, and a handshake 365, or 500 with its accept and its garbage.
The host needs about 150 connections at each gateway to be full. The rig's callers have opened about 95 when the surge begins, so **the row measures how the missing handshakes are paid for.**

| Seen | Change |
|---|---|
| With no request to serve, a gateway let in 9 clients in 250 ms where it had time for 20, and spent the rest on 57 empty turns | While turns are small, each lets one in |
| A ration of the square of a turn's size still took 10 to 25% all through the surge, for clients that would repay it in about 7 s | From 16 events a turn it is one in 512 |
| Two turns in five found the host "full", though its router was prompt. The gateway had timed its own wait | That is left out |
| A lobby of 13 that moved in 170 ms counted as a crowd, since its oldest never left. The kernel then dropped SYNs, and the lobby ran empty | A crowd is more than were let in during the last second |

| One client a turn, until a turn has | Capacity/s | Worst 5 s, a second | Share |
|---|---|---|---|
| (Before) | 16,249 | 13,400 | 82% |
| 64 events, and then ever fewer | 20,100 | 12,100 | 60%, under a profiler |
| 24 | 15,532; 14,654; 16,731; 16,640 | 14,800; 12,200; 15,100; 20,000 | 95, 83, 90, 120% |
| 14 | 13,247; 12,370 | 14,200; 13,700 | 107, 111% |
| **16** (kept) | 17,761; 16,838 | 13,700; 13,100 | **77, 78%**, the second under a profiler |

The storm's rate moves less than the capacity does, so much of a share here is the machine's speed at the moment when capacity was taken.
A low threshold could also raise the share by lowering that capacity, which is itself measured on a ramp. So the old code and the new ran **at once, on one core**: the new had a capacity of 5,970 against 5,511, and served 6,090 against 4,850 in its worst 5 s.

Three more changes showed no gain: a listener's queue as long as what the lobby lacks; up to five clients in an empty turn; and turns of 10 ms on a slow host. The last two ran twice each on one core with the kept code, which itself served 136, 95, 100 and **72%** in those runs.

**No ration cures a host that starts with too few connections.** `servedInASurge` models one gateway with the real door and these costs. From 55, 100, 150 and 200 connections it serves 57, 63, 76 and 90% of what 250 would get, and thresholds from 4 to 24 move that by four points at most.
It leaves out the wait for the core, and its capacity has no ramp, so it is harsher than the rig. Half of a handshake is the hybrid key exchange. Plain X25519 would save a fifth, and was not tried, since it is weaker.

## Where it stands

**Neither row passes every time.** Old and new ran in turn, three times each, with four rigs of seven cores at once on a 32-core EPYC. Every answer was right.
In the second sitting the host was crowded: the vCPUs waited 70 to 342 s in each run of a minute. The last code has had no quiet sitting.

| Sitting | Code | Full router: capacity/s | % served | Full host: capacity/s | % served |
|---|---|---|---|---|---|
| Quiet, less the old code's first run | 49890310 | 8,039 to 11,572 | 92, **69**, **72**, 98 | 11,778 to 12,833 | **78**, 86, 86, **80** |
| | 26cfc782, with pools and turns of 24 | 10,486 to 12,111 | 90, 87, **84**, 87, 98, **82** | 9,366 to 13,799 | 96, **80**, **75**, **81**, 93, **81** |
| Crowded | 49890310 | 2,084 to 8,229 | 193, **32**, **64**, 252, **31**, **0** | 8,682 to 10,066 | 101, 95, 87, **80**, **73**, **84** |
| | The last | 10,842 to 12,928 | 99, 102, 90, 94, **46**, **37** | 10,203 to 11,150 | 94, 92, 104, 96, **71**, **72** |
| One rig, shared machine | From 18b7c5a8 on | 11,991 to 15,086 | 107, 110, 115 | 15,643 to 17,761 | **77**, 93 |

The last code's four low figures are all from one run. Three of its others missed on recovery, with 225 to 1,378 late failures. Callers of 0.5 s got 86% at the full host, in one run.

In the crowded sitting a router on four cores had 1.6, 1.7 and 2.8 times its capacity on one, and the old code 2.2, 2.7 and 2.9. Both left cores idle, and **both miss 3.2.** Whether parcels, which are dealt whole, made that worse is not settled.

## Gateways beside full stores

We had [blamed full gateways](starved-stores.md#one-rig-with-room-for-its-callers) for storms on six cores. Here callers, gateways and routers together kept their five cores 25 to 64% busy, and no path kept more than 20 requests back.
What was lost had timed out at the stores. With [that mended](surges.md), three surges served 78, 131 and 155%, and through routers 149, 96 and 89%. Those answers were not checked.

## A failover on a full machine

One run in three of `bench` at 280,000 a second had an outage of 5.3 s. The same happens on six cores at 55,000 to 58,000, with one store and one gateway a site. No store or path refuses anything.
After the partition the machine is 98% busy. Each of the four gateways needs about 0.47 of a core, and the scheduler's fair share gives it 0.42. Stores get cheaper when squeezed, and a gateway does not.
Once requests lie unread for 200 ms, a gateway closes about 45% of its connections. Its door then ignores their callers' SYNs, and those waits are most of the outage.

| At 58,000 a second | Outage, s | Failed requests |
|---|---|---|
| As it is | 5.3, 4.3, 4.4 | 20,800; 21,210; 30,075 |
| No closing and no refusing | 0.7, 3.5 | 0; 1,110 |
| No door either | 1.1, 0.6 | 1,099; 0 |
| None of the three for a backlog's first 5 s, unless a caller hangs up | 9.8, 5.3, 5.0 | 35,341; 34,323; 38,919 |
| A second loop from 0.35 of a core | 4.6, 4.2 | 6,136; 9,931 |

The generator shared the cores, and dropped up to 118,000 more. **Nothing was kept.** Patient callers do better with no protection, but callers who hang up need it.
The shortage lasts as long as the partition, so a grace only put the closing off. It also cut a storm's goodput at one plain gateway from about 13,000 a second to 9,000.
Next we would have stores lengthen their rounds when their machine is full, and ration plain connections by their own cost, which is far less than a handshake's. [What came of it](nearly-full-hosts.md#closing-connections).

## Throttled hosts, in the model

`TestThrottledHostsServeCallersWhoHangUp` wants 90% in three seconds of a storm. Each row has seeds 1 to 7.

| | % of the capacity |
|---|---|
| What the host can serve, for the time that it is stopped | 91, 80, 91, 109, 108, 120, 112 |
| Served | 50, 59, 81, 93, 64, 70, 102 |
| Routers discount their own stops | 53, 55, 85, 95, 82, 92, 84 |
| A full path's window follows the usual rate | 50, 59, 83, 93, 66, 70, 99 |
| Newest first from half a burst | 52, 63, 85, 100, 86, 92, 105 |
| That, and four times as much kept at a full path | 54, 67, 86, 104, 87, 100, 107 |

None passes, and none was kept: newest first within a burst would leave its oldest callers to time out. With the test's seed the bound leaves one point to lose.
A load of 1.5 builds its queue so slowly that waits reach 0.9 s before the path counts as full. For a second or two after that the store is sent only 30 to 50% of what it can take, and we did not find out why.

## What is left of a request over HTTP/1.1

One gateway took about 21 µs a request at 22,000 a second. System calls had 65% of that: 46% in sending, 12% in receiving and 5% in polling. Half of the receiving was bare acknowledgements.
Parsing and checking took 11%, routing 6% and rendering 4%. Halving all of our own code would save about 3 µs, so nothing was changed.

## What a full gateway does

- Once a full gateway would need 1.7 s to serve all its connections, its callers hang up or its host is full, it lets few new ones in (`crowded_total`). After a second the others get 429 with `Cellgate-Ready: false`, or over HTTPS are closed. That would cost too much once 1,024 are waiting, callers hang up or the host is full. The kernel then ignores most new connections for 3 s, and from then on refuses them. One that it ignores is refused as TCP dials again.
- On a host over 65% busy, its gateways pace handshakes and wake less often. That adds up to 3 ms for each gateway on a core, and 80 at most.
- Once HTTP/1.1 requests lie unread for a third of their time-out, it closes some connections after their answers (`thinned_total`). From half, requests get 429 with `Cellgate-Ready: false`.
- Pages of over 20 entries take turns, with 2 MiB of them in flight. Those for a cell that is moving or silent can get 503.
