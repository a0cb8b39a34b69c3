# Holding back only when that pays

## The problem

After a cut, stores with room refused callers for seconds: 7.8 s of outage at full size, where cells had opened in 1.2 s, and [8.7 to 17.6 s on starved cores](cost-of-checks.md#with-no-cpu-to-spare).
There were four causes.

1. **The limit shrank on any delay over 20 ms,** also one that no cut shortens, and its floor followed the falling rate.
2. **A queue went newest first at 400 ms, and refused at 100 ms after 3 s,** whoever was waiting. A backlog at 95% load takes longer than that to drain.
3. **A store halved its batch after any slow turn,** also when it had only lost its core.
4. **The benchmark had changed.** It opens the Go client's accounts before its cut and awaits that client's writes before its heal. In overload the cut came up to 16 s later and lasted
   longer, and an overloaded run's outage is about the length of its cut. So part of the regression was not the servers'.

The model had missed the first two because its delays were either queues or constant, and its cuts left stores 80% busy. `starved_test.go` has the missing cases.

## The designs

Each was run in the model. Several things changed at once, so a gain is that of its row. Only the last was committed (233db6b, then up to 770465e).

| Design | Result |
|---|---|
| As found | Stores that wait 100 ms for a core: 11,000 refused at 80% load, and 53 to 57% of capacity served in overload |
| One target of up to 150 ms, by patience | Full tunnels collapsed to 9 to 38%, as first windows grew with the target. 500 ms callers got 19% from full routers at first |
| A target of 20 ms, an allowance on the way in, and cuts only after 250 ms | Starved stores served 97%. But on a stopping host the limit swung from a tenth to four times the capacity |
| The floor at the recent peak | The same swing: a tunnel's bursts are twice its mean |
| A target of 130 ms in the store's own queue as well | Starved stores served 100% for 92%, but waits reached 608 ms where the tests allow 100. In the lab it was no clear gain (below) |
| **The floor at the last second's delivery, with no limit left far above it (kept)** | None refused at 80%, and 92 to 96% in overload. A cut and a pause at 95% load refuse nobody |

Windows sized by each sender alone, as in BBR, were not built. They need all senders to drain the queue together, and one that sends once a second cannot estimate a rate.

**Patience** decides how much delay to put up with. The gateway learns it from hang-ups, since ordinary callers declare nothing. What to assume at first is a trade-off, and the model's results are not smooth in it:

| Assumed | Full routers, first 2 s at ten times the load | Starved stores, callers who wait 1 s |
|---|---|---|
| 700 ms | 72 to 75% | 359 refused |
| **800 ms (kept)** | 54%, and 65% with a smaller first window | None |
| 1 s | 36% | None |

The old law served 75 to 82% there. **A storm's first second is the price of this design.** From the third second on, both serve 97% or more.

**One clock.** A credit carries the receiver's time, and a request returns it, plus the time between and the sender's least round trip. Drift then counts only over that second, and cannot add up.
That removed the rules for drift, for rates under 80 a second, for pauses and stops, and the two rates at which a round trip rose. Patience adds about as many constants as went.
Only reads ask for the time: a write's credit cost a packet, and hid a router's death from its sender.

**Rare senders.** With 2,000 direct gateways the limit moved twenty times faster than they heard of it. Slowing it under 7 a second, and resting by the rate alone, took 75% of capacity to 91%.

## On starved cores

The [earlier method](cost-of-checks.md#with-no-cpu-to-spare), with the Go client taken out of the benchmark so that all builds have the same cut. The runs alternated. Other work moved
the cores' speed by up to two times between runs, so the spread is mostly the machine's. All passed the check.

| Build | Outage, s | Failed at surviving sites | Of which `overloaded` |
|---|---|---|---|
| c6eda86 | 0.78, 5.11, 0.44 | 0, 6,254, 0 | 0, 6,247, 0 |
| **9815587** | 0.98, 2.99, 2.03 | 0, 1,383, 69 | 0, 3, 0 |
| That, with the target of 130 ms | 1.03, 1.22, 8.26 | 0, 0, 40,013 | 0, 0, 37,446 |

The worst run is better and the median is worse. With the Go client left in, the first version had 4.7 and 14.0 s, and 20.4 s when the cores were at their slowest, against 0.7 and 5.6 s.
On three cores, side by side, a build with no limit refused 7,950 where this law refused 127,456. Where demand is well past the cores, holding back still costs goodput.

A full gateway spent 18% of its time looking over waiting requests, so it now does that less often when there are thousands.

## A hot cell

A store that spins for about 1 ms a request had one account's 500 callers, on a core of its own. Others sent 400 requests/s. Each row is one run.

| Build | Others' p99, calm and hot, ms | Writes' p90 |
|---|---|---|
| As found | 209, 338 | 191, 303 |
| Batches down to 2, and a yield between turns | 205, 331 | 185, 299 |
| **Batches down to 2, sized by their requests' time alone (kept)** | 239, 306 | 208, 265 |

The first guess was wrong: peers' messages let every turn grow to 40 ms, whatever the smallest batch. The rise is now 28%, in a run whose calm was itself slow, and the aim is 20%.
The rest is probably a full core's gathering window. Without the spin, 500 writers do not fill a store, and raised p99 by 2 to 4%. 500 readers of long pages raised it by 23 to 33%, on gateways' cores that they filled.

## One full node

A lab with routers, in which one store or one site's router spins for about 2 ms a request on a core of its own. Plain HTTP callers hang up and do not retry. Each figure is one run of 770465e,
from a surge's third to fifth second, in percent of the best rate: 430 a second for the store, and 450 for the router. The spin's speed moved with the machine's other work.

| Full | Callers hang up at | 2 times | 5 times | 10 times |
|---|---|---|---|---|
| A store | 0.5 s | 100 | 101 | **76** |
| | 1 s | 97 | 97 | 98 |
| A site's router | 0.5 s | 95 | **81** | **74** |
| | 1 s | 100 | **69** | **86** |

No request failed from the second second after a surge. The misses were not traced.

## A restarted store's old clock

On ccaed39, 2 of 100,000 simulator runs had a serving cell take no write from some gateway for 30 s (7000034201314 and 7000034210186), and others took 24 to 27 s.
A store had restarted with another clock, and routers that had not seen it go still timed their requests by the old one. They seemed minutes late, so the idle store cut
each router to one request in two seconds. A limit that low rises slowly, and the routers refused the rest as overloaded.

A sender can only have been given the clock after its first request. So a delay longer than the time since that request is now ignored (`TestOldClockDoesNotLimitARestartedStore`).
A fixed bound was not tried: it would miss a small jump, and hide a long real queue. The two seeds now reopen in 0.6 and 0.9 s, and the three slowest in 0.25 to 5.4 s.
No model of overload restarts a store, and the default seeds are too few. It was not reproduced on processes, where the clock changes only with a reboot or another machine,
and a closed connection resets the window. The slow rise from the least rate is unchanged.

## Left open

- With 2,000 direct gateways, patient callers get 95% or more at up to twice the load, but 69% at four times, and a few dozen fail 10 s afterwards. Leaving room to drain the queue made all of that worse.
- With 40 stores on full hosts as well, each gateway hears from a store every few seconds. 250 ms callers then get 49% of capacity after a cut, of 80% offered, and an ill host's queue reaches 17 s.
  The throttle passed these, because every reply carried every store's level.
- With 200 direct gateways, a cell that is full of costly pages cost the others 0 or 3 requests. With 175 hosts, a cut and a pause at 95% load cost 0 or 1.
- Patient callers are sheltered from a storm only if they declare a timeout of 5 s or more.
- The tests of a longer way and of a full, stopping host pass with seeds 1 to 20. The second now divides by the capacity that the stops left. Three others were run with seeds 2 to 7:
  the cut at 95% load failed three (154 refused at worst), 2,000 gateways one (87%), and the 84% busy host one (a p99 of 1.4 s).
