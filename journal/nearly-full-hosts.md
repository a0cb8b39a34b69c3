# Gateways on a host that is nearly full

**The problem.** [The lean plan](lean-cluster.md) failed 6,000 to 13,000 attempts when a site froze, on hosts that lost 30 to 50% of their time to other tenants. Callers got no answer or could not send, almost none got 429, and one host resent 1,000 segments a second.
On one full machine [a failover took 5 s](full-routers-and-hosts.md#a-failover-on-a-full-machine). We blamed the gateways' own protection for both. That was right only for the second.

## The rig

It is a quarter of a lean host: 20 HTTPS gateways and their router on one core, with 1,500 requests a second from eight clients. After 4 s another site freezes, the load rises by a quarter, and callers hang up after 1 s. A run has 27,000 requests.
A real-time process takes a share of the core in bursts of about 10 ms. Callers can sit behind a TUN device, whose forwarder runs on that core and spends 20 µs more on each packet, like the real machines' tunnel.

Only statuses were checked. Three to eight rigs ran at once on shared machines, and near the edge a run either fails almost nothing or collapses. So compare only figures from one sitting.
It is harsher than the plan, since retries return to the same host, and checks of readiness add 640 requests a second.

## The cause

Without the tunnel, and with 70% stolen, 42abda16 and 49890310 failed alike: 337 and 328. With no door, 2,484 failed against 549.

With the tunnel and 30% stolen, 42abda16 failed 20,417 and 22,495, resent 600 segments a second, and refused nothing. 49890310 failed 0 and 27, but 21,559 with 45% stolen. **The door never narrowed, and no connection was closed.**
A gateway with 75 requests a second is so small that the kernel always serves it first. So it feels no lag, and takes every handshake. While a client waits, it also turns 500 times a second.
The gateways went from 30 to 43% of the core, and the tunnel, which needed 30, got 23. Its queue made callers hang up and dial again, which cost still more.
49890310 probably did better by accident: it counted its own wait for the core as its router's, and so rationed sooner.

## Giving way

Gateways that share a host now read how busy its cores are, stolen time included. From 65% they **stretch** their turns, until at 90% each core has one turn in 1.5 ms. For the lean plan that is 30 ms. They also **pace** handshakes, to one in eight stretches.
We had [turned long turns down](gateway-costs.md) for their latency. On the lean cluster they added 6 ms to the median read.

| One sitting, behind the tunnel | Gateways' share of the core before the loss, 45% stolen | Failed: 35% stolen | 45% | 53% |
|---|---|---|---|---|
| 49890310 | 30% or more | 20,943 | 24,362 | 25,738 |
| 42abda16 | 30% or more | 23,213 | 24,571 | 25,968 |
| The stretch alone | 15% | 16,919 | 17,431 | 22,349 |
| A handshake in 4 stretches | 16% | 14,592 | 15,180 | 18,331 |
| **In 8** | 17% | 11,460 | 11,895 | 18,033 |
| In 16 | 19% | 8,391 | 10,019 | 19,616 |
| In 8, and no SYN is ever dropped | 17% | 15,820 | 16,994 | 18,651 |

All of those are past the edge. With 30% stolen, the stretch alone failed 41 and 15,116, and with the pace 0 and 3,029.
Never dropping a SYN won one case, with a dearer tunnel: 0 against 11,446. Leaving out the timing of the host's router made no clear difference. It stays for hosts under a quota, which the cores' idle time does not show.

**The pace alone ruins a host that lacks connections.** In `BenchmarkStorms`' full host the capacity fell from 15,234 to 6,544 a second (f7c21e5e), while the row's share still read 82%.
What tells the two apart is how many connections are in use. A lean gateway has about 7 requests on 42, and in a collapse they wait outside it. In that surge nearly all are in use.

| Gives way | Full host's capacity/s, three runs | Failed behind the tunnel, 30% stolen, two runs |
|---|---|---|
| Never | 8,527; 11,482; 9,678 | 19,200; 19,204 |
| Always stretches, and paces while under two thirds are in use (ff2d2cd7) | 5,736; 9,347; 7,416 | 0; 5,707 |
| **Both, unless clients wait and half are in use** | 7,481; 11,000; 8,746 | 6; 0 |
| The same, from a third | 7,455; 10,906; 9,296 | 8,223; 4,288 |

The four ran at once, on a machine that itself lost much time. In its two worst minutes the kept code failed 7,188 to 13,569 with only 20 and 25% stolen by the rig, and the old code 19,662 to 23,082.
In two later pairs with 30% stolen it failed 9,986 and 7, and 42abda16 18,676 and 20,670.
**The price is 4 to 12% of the full host's capacity.** It served 71, 76 and 58% of that in the surge, against 51, 81 and 60%.

Also tried: one more handshake for each 24 requests served. It gave the full host 11,125, and failed 9,369 where the pace failed 3,029.
A gateway with no requests does not give way, or callers could not open their pools beside another busy program. Reading `/proc/stat` four times a second was 5% of a small gateway's time on 32 cores, so it is read twice.

## Closing connections

A gateway closed connections once requests lay unread for 200 ms, and refused them from 500, since it took a caller who declares nothing to hang up after 1 s. Patient callers then dialled again, into a shut door.
But a caller who hangs up closes its own connection, and the door keeps it out. So both limits now follow the request's real time-out, which is 5 s by default. In six pairs of surges at one slow gateway, closing early served from 14% less to 19% more.

`bench` with one store and one gateway a site, on six cores, in turn. Each run passed the check.

| Requests/s | Failed before | After | Outage before, s | After |
|---|---|---|---|---|
| 45,000 | 10,286; 16,340; 104 | 35; 0; 662 | 6.2, 3.9, 0.53 | 0.68, 0.64, 0.66 |
| 50,000 | 34,781; 32,559; 358 | 529; 0; 0 | 3.5, 5.6, 0.76 | **6.2**, 0.54, 0.63 |
| 55,000 | 50,172; 29,280; 20,920 | 2,609; 193; 2,453 | 6.0, 2.9, 4.4 | **3.8, 4.9, 4.4** |
| 60,000 | 41,659; 12,935; 22,610 | 4,603; 7,338; 3,858 | 7.1, 3.5, 0.69 | **3.7**, 0.73, **3.4** |

From 55,000 the generator also dropped 7,000 to 323,000 attempts, so the machine had too little for the load.
Those runs closed connections from a fifth of the time-out. That still turned callers away from a backlog of 1.2 s, so it is now a third. They were not run again.
Letting in a plain connection for each 16 or 2 events, and not 512, did not shorten the outage: 4.1 and 5.8 s. It was not kept.

## A door that never saw its crowd

One plain gateway on a fifteenth of a core serves 3,000 requests a second. In two of five surges of callers who hang up after 0.5 s, 42abda16 fell to 15 and to 100, and stayed there after the surge.
Each turn accepted 256 clients and read 256 sockets, in order. So it heard from each only after it had left, and closed it. The lobby was empty at the end of every turn, and a crowd was judged by the lobby.
Those just accepted now count too. Four more such surges all served over 2,000 a second from their second second. `TestARushIsACrowdBeforeAnyOfItReachesTheLobby` holds the rule.

## Still open

- **Past the edge a host still ignores SYNs, and callers find out by hanging up.** A 429 costs the tunnel as many packets as an answer, so refusing frees nothing by itself. A few with `Cellgate-Ready: false` could send callers elsewhere, but need a trigger that never fires on a host that would have coped.
  The count of dropped SYNs may be one: runs that failed under 100 mostly dropped under 70, and collapses thousands. It was not built. `/readyz?room` already fails there.
- Patient newcomers whom it could serve in time are [now let in](bugs/full-gateway-ignores-callers.md).
