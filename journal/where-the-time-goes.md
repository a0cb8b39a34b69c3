# Where the time goes

## The questions, written before the runs

One machine can hold neither the data nor the load of `scripts/plans/large.json`, and charges a tenth of the real price for a packet. The fifth has 4 partners for a store where the whole has 20. So only the whole plan can say:

1. At a million requests a second, how far is each phase from the least time that these machines and links allow, and what are they doing meanwhile?
2. At what rate do the same 420 cores fail, and what fails first?

## Method

08273480 ran three plans, once each and in this order, on the same data: 400 million users and 500 million entries, with no backup. There were 25 stores and 25 gateways of eight cores, five members of four, and 42 load hosts.
They were virtual AMD EPYC machines, whose packets pass a tunnel on their own cores, and other tenants took up to 41% of a server. **Both roles cost twice what they did [on earlier machines](large-cluster.md#the-whole).** No older build ran beside this one, so machines and code are not told apart.

`trial`'s report has the shares of time, from `/proc`, and the ranks. Eight seconds' profiles of every node, their metrics, and a trace of one store give the rest.

## The table

The main job is a million requests a second, while site c is frozen for 18 s in a storm, and returns. The check passed on 122 million attempts, and none failed at a surviving site.

| Phase | The limit, and how it is counted | Half | 90% | Last, or p99 | Why the last were last |
|---|---|---|---|---|---|
| A read, ms | 30, and 80 at p99: the round trip to the nearer of the pair | 60 | | 144 | The farthest sites, and then the waits below |
| A write, ms | 100, and 180: to the home, and on to its standby | 160 | | 268 | The same |
| The loss: 94 cells are isolated, s | 0.20: 150 ms of silence, the verdict and half a consensus | 0.22 | 0.22 | 0.22 | One decision takes all |
| They are open | 0.30: a consensus, a seal and a report | 0.35 | 0.39 | 0.42 | The last one's new pair was at the two farthest sites |
| Every site has written to them | **0.43** for this protocol, and 0.27 for any that waits 150 ms | 0.52 | 0.55 | **0.61** | Four of the five slowest had store a3, which was the busiest, and lost 16% to other tenants |
| The return: three copies, s | 0.6: each store lacks 125 MB of log, at 200 MB/s | | | 9.9 | Not traced |
| 94 cells are back | None: they are paced, so that no request fails | 18 | 28 | 31 | That pace |

| % of the hosts' cores: steady; in the loss; in the return | Stores | Gateways |
|---|---|---|
| Computing, in Cellgate's code | 17; 15; 16 | 8; 8; 8 |
| Its system calls: packets, the log and new memory | 7; 5; 6 | 3; 3; 3 |
| Sending: interrupts, and the tunnel, whose process is 7 to 9 of these | 18; 14; 19 | 21; 18; 22 |
| Stolen by other tenants | 10; 6; 8 | 15; 10; 10 |
| Waiting for the disk, which was 13 to 17% busy | 1; 1; 1 | 0 |
| Idle: waiting for the next round's requests | 46; 59; 51 | 53; 62; 57 |

The loss's column counts the frozen fifth as idle.

**The outage is within 1.5 times its limit, and requests within twice theirs. CPU is not:** a request took the stores 49 µs and the gateways 23, where the roofline is about 13 for both.

Requests mostly wait. At the gateway a read's mean was 48 ms, of which the network's is 25, and a write's 149, of which it is 99. A sync took about 1 ms. Stores gather work for 4 ms a round, and a write meets three rounds there.
For each second that a store's threads ran, they waited 0.33 s for a core, though half of the cores were idle. The rest, in gateways' rounds, the tunnel and stolen time, was not divided.

## Past the aim

| | A million, as above | Two million | 600,000 transfers |
|---|---|---|---|
| Served a second: steady; in the loss | 998,000; 997,000 | 1,994,000; 2,005,000 | 555,000; **272,000** |
| Failed at surviving sites' first attempts | none | 1.7% | 27% |
| Steady medians, ms: reads, writes | 60, 160 | 76, 193 | 222 |
| Steady p99 | 144, 268 | **4,240, 3,236** | **4,926** |
| Moved cells' first write, s: half; 90%; last | 0.52; 0.55; 0.61 | 0.58; 0.74; 1.31 | 2.0; 9.3; **23.4** |
| Stores' hosts, steady: median busy; idle | 57%; 46% | 72%; 27% | 79%; 22% |
| Stores' CPU a request, µs | 49 | 41 | **199**, where the roofline is 15 |
| Seconds that their threads waited for a core, for each that they ran | 0.33 | 1.14 | 0.66 |
| The check | Passed | Passed, on 179 million attempts | Not run |

In the last two the generator sent up to 4% of its attempts late. These are the hard cases:

1. **At two million it is the tail.** One store of 25, whose host lost 27% to other tenants, refused up to two thirds of its work while the median store had a quarter of its cores idle. Its first cell was moved only after 25 s of that, and then 18 were moved in 6 s, which ended it.
2. **With transfers the machines are busy.** Sealing buffers took 19% of the stores' CPU, Pebble's compactions 9%, and the dry run that precedes a write 16%. Reading the outbox's rows of debt took 8% by itself. A run of eight seconds on small data neither seals nor compacts.
3. **Overload feeds on the failover.** With four fifths of the stores, half of the work was served. Standbys lagged by up to 23 s, and 38 cells were moved as `store_stalled` with no fault. Planned moves went on, 12 in the loss and 88 in the return, onto hosts that were 86% busy.

## Again, with events, fair shares and the quarantine

These runs ask the same two questions, of the changes that the first led to and of the features that had landed since.

e6b53d57 ran the main job and then the transfers, once each, on new machines of the same shape. The transfers thus had fewer earlier writes behind them. Code and machines are again not told apart.

**The main job missed three aims,** though the check passed on 124 million attempts, and no call was quarantined. 0.42% of first attempts failed at surviving sites, steady writes' p99 was 603 ms, and the outage, which lasts until no probe fails, was 4.8 s.

| Phase | The limit, as above | Half | 90% | Last, or p99 | Why the last were last |
|---|---|---|---|---|---|
| A read, ms | 30; 80 | 54 | | 245 | Stores c1 and a4, whose hosts lost 37 and 42% to other tenants |
| A write, ms | 100; 180 | 149 | | **603** | The same |
| The loss: 94 cells' first write, s | 0.43 | 0.49 | 0.59 | 0.69 | Not traced |
| No probe fails | 0.43 | | | **4.81** | a4 was the home of the five slowest, and refused up to 40% |
| 93 cells are back | None | 17 | 26 | 29 | The pace |

| % of the hosts' cores: steady; in the loss; in the return | Stores | Gateways |
|---|---|---|
| Computing | 15; 14; 16 | 8; 7; 8 |
| System calls | 8; 5; 6 | 3; 2; 3 |
| Sending | 19; 14; 19 | 22; 18; 22 |
| Stolen | 10; 6; 7 | 8; 7; 4 |
| Waiting for the disk | 1; 1; 1 | 0 |
| Idle | 47; 60; 50 | 59; 66; 64 |

The means are the first run's, so **what stands in the way is the tail.** c1 was relieved of ten roles, but that took from 4 to 23 s. **a4 was never relieved,** though its host stayed 85% busy while the median was under 50, and it refused requests in two spells of a few seconds. So the quicker relief, which passes in the model, does not cure this on real machines. [The planner took a4 for a store with little to do](overtaxed-stores.md#the-store-that-was-never-relieved).

| 600,000 transfers a second | 08273480 | e6b53d57 |
|---|---|---|
| Served: steady; in the loss | 555,000; 272,000 | 596,000; 585,000 |
| Failed at surviving sites' first attempts | 27% | 1.2% |
| Moved cells' first write, s: half; 90%; last | 2.0; 9.3; 23.4 | 0.54; 1.10; 1.67 |
| Until no probe failed, s | 38.7 | 14.9 |
| Moved as `store_stalled`; as `store_slow` | 38; 0 | 1; 15 |
| The longest lag of a standby, s | 23 | **27** |
| The median store's CPU a transfer, µs | 199 | 131 |

It no longer collapsed. But it was also never as far past its capacity, so this does not show that overload has stopped feeding on failovers.

## A third time, with relief mended

The question, written before the run: a4 was passed over because [its cells' load had been measured before it had loaded its accounts](overtaxed-stores.md), and the cure has passed only in the model. Does the main job meet its aims again on real, crowded hosts, with the new payments' code on its path?

65f773fc ran it once, on new machines of the same shape. They were the most crowded yet: other tenants took a mean of 16% of the stores' hosts, where it was 10, and up to 63% of one. The generator sent 2 to 3% of its attempts late.

**It missed two aims narrowly.** The outage was 0.74 s, where the aim is 0.7, and 99.97% of first attempts at surviving sites were answered, where it is 99.99. The check passed on 122 million attempts.

| Phase | The limit, as above | Half | 90% | Last, or p99 | Why the last were last |
|---|---|---|---|---|---|
| A read, ms | 30; 80 | 53 | | 169 | The farthest sites, and stores that lost 37 to 42% |
| A write, ms | 100; 180 | 149 | | 300 | The same |
| The loss: 106 cells are isolated, s | 0.20 | 0.27 | 0.27 | 0.27 | One decision takes all. The leader was at the lost site |
| They are open | 0.30 | 0.42 | 0.51 | 0.53 | The five slowest had d3 as their new standby, which lost 63% |
| Every site has written to them | 0.43 | 0.59 | 0.68 | **0.74** | The same |
| The return: three copies, s | 0.6 | | | 12.2 | Not traced |
| The cells are back | None | 15 | 27 | 42 | The pace, which 32 moves to even the load shared |

| % of the hosts' cores: steady; in the loss; in the return | Stores | Gateways |
|---|---|---|
| Computing | 14; 13; 15 | 7; 6; 7 |
| System calls | 6; 5; 6 | 3; 2; 3 |
| Sending | 18; 12; 17 | 21; 16; 21 |
| Stolen | 16; 14; 17 | 15; 15; 14 |
| Waiting for the disk | 1; 1; 1 | 0 |
| Idle | 45; 55; 44 | 55; 61; 56 |

Relief now works on real machines: 58 moves evened the load, and those that we looked at left crowded hosts; no request failed in the steady phase, and its writes' p99 halved. A request took the stores 40 µs and the gateways 19.

**What stands in the way is still the tail, and now the first seconds of it.** Nearly all of the 36,000 failures fell in five seconds. 4,200 got no answer just after the loss, when e2's host was 89% busy and half stolen. The rest were refused 5 to 8 s into the return, while a host was over 90% busy, and relief takes about 3 s to begin.
Which store refused them was not traced.
