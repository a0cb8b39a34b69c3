# Fixed costs

## Where they went

An idle lab of five stores took about half a core of a four-core Xeon, shared evenly between members and stores. We expected per-cell work to be the cause. The profile showed wake-ups and packets instead:
each member woke 740 times a second, with a cold cache each time, and its decisions were a tenth of its time. At 15,000 requests/s, all of a store's pulses were 4% of its time, and its beats 3.5%.

## What changed

| Change | Its share of the idle profile before |
|---|---|
| A member reads beats and gossip in one look every 25 ms. It looks every 2 ms once a site has been silent for 80 ms, a store is missed, or a cell is between pairs | Over half of a member's wake-ups |
| It goes over all cells every 75 ms while calm, and not every 10 | 13% of a member |
| Stores beat every 50 ms and not 20, as in large sites. A site's only process still beats at 20 | 15% of a store |
| An idle copy pulses only as often as it is probed | 19% of a store, which fell to 10% |

A beat is dated to the middle of the time in which it lay unread. Dating it by its reading would delay every verdict by 12 ms.

These ran in turn on four cores of a crowded machine, with one store and one gateway a site. The load was `bench --workload peers --rate 15000`, and every check passed with no failed request.

| | 37f6551 | c021a45b, just before | 0e2e9bc5 |
|---|---|---|---|
| Idle cores | 0.41, 0.48, 0.47 | 0.50, 0.54, 0.47 | 0.36, 0.35, 0.38 |
| Of which the members | 0.21, 0.24, 0.24 | 0.23, 0.25, 0.22 | 0.13, 0.13, 0.14 |
| µs a request | 102, 108, 110 | 107, 112, 103 | 99, 102, 103 |
| Of which the members | 11.7, 12.9, 13.0 | 13.7, 14.6, 13.1 | 7.5, 7.9, 7.8 |
| Of which the stores | 42, 45, 46 | 57, 60, 55 | 55, 58, 59 |
| Outage at a cut of the leader's site, s | 0.49, 0.48, 0.54 | 0.52, 0.57, 0.52 | 0.59, 0.66, 0.61 |

## Detection

That last row looked like a cost, so it was measured again. Under load the outage was then 0.59, 0.63 and 0.51 s before, and 0.62 and 0.54 after. In ten cuts of idle labs, side by side, the last cell opened
after a median of 384 ms before and 352 after. So a cost of some tens of milliseconds on full cores is neither shown nor ruled out.

The detector on simulated streams, for 30 minutes each, gives the median time to a verdict and the suspicions by single members. No false verdict was added.

| Conditions | Before | Now | With the look taken off the gaps and stalls that it learns |
|---|---|---|---|
| Calm | 219 ms, 0 | 217 ms, 0 | 212 ms, 0 |
| Loss | 342 ms, 54 | 288 ms, 105 | 296 ms, 107 |
| Loss and stalls | 394 ms, 3 | 422 ms, 4 | 339 ms, 15 |
| The same at twice the delay | 589 ms, 21 | 535 ms, 41 | 452 ms, 93 |

The last column was not kept. It spends margin, and on real processes it gave 0.56, 0.49 and 0.63 s, like the others.

## Not done

| Idea | Why not |
|---|---|
| One probe and lease for each pair of stores | Probes share packets already. By the profile it would save about 2 µs a request, and it changes a safety rule |
| Read Raft's messages at the look too | Members choose an heir by round trips, which would then be off by up to 50 ms, and differently at each |
| Park an idle store's loop, since Go interrupts one that keeps its thread | Tried. It saved a seventh of the wake-ups, and no CPU |

## With 200 stores

A member's packets [do not grow](aggregated-beats.md) with the stores, and reports are bounded by the cells. `BenchmarkLargeCluster` takes a leader of 200 puppet stores through a site's loss, the repair and the return.
Deciding at every 10 ms took 2 to 4% of a core. The longest decision took 34 ms, and 5 ms in calm times. So the planner was left as it is. No lab of that size was run.

## Against 37f6551, later

42abda16 and 37f6551 ran in turn on three cores of a shared AMD EPYC, by `cellgate bench --users 100000 --stores 1 --gateways 1 --cut none --warmup 8s --duration 6s`. All passed the check. At 15,000/s those cores were nearly full.

| µs a request | Stores: 37f6551 | 42abda16 | All servers: 37f6551 | 42abda16 |
|---|---|---|---|---|
| `--rate 2000` | 380, 378, 396 | 537, 452, 473 | 693, 694, 728 | 813, 677, 716 |
| `--rate 15000` | 66, 63, 61 | 81, 81, 77 | 142, 133, 130 | 141, 137, 132 |
| The same with `--workload peers` | 62, 62, 59 | 60, 68, 64 | 144, 143, 137 | 113, 124, 119 |

So on the reference mix **stores still cost a fifth to a quarter more,** and gateways and controllers about make up for it. At 2,000/s they also answer sooner: a write's median is 9 to 13 ms above the floor, against 24 or 25.
