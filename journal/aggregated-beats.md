# Hearing 160 stores for the price of 15

## The problem

Every store beat to all five members, every 50 to 100 ms, and sent each a subscription and a health report every second. On one-core machines,
where a packet costs about 70 µs, a member with 20 stores had 1,600 packets a second, and a store 240. The interval stopped growing at ten stores a site,
as a lone store's silence needs several beats, so from there a member's packets grew with the stores. No test counted a member's messages.

## Options

Only the last was built. The others fail on arithmetic.

| Design | Why not |
|---|---|
| Let the interval keep growing | At 160 stores a dead store takes over a second longer to find. Each busy connection also draws two signs of life a second, so packets still grow. |
| The site's member gathers its stores' beats | Its packets still grow, and its pause is every store's silence. |
| Stores report only their partners' silence | A home cannot tell a cut from a queue, which is why its word alone takes 5 s. The controller needs the whole beats anyway. |
| **Three aggregators a site** | Their own packets grow with the site: by arithmetic 9 a second for each other store, or 2% of a small core at 160 stores. |

Each beat goes through two aggregators, since a busy host stands still for up to 300 ms. The aggregator says how long it held the beat, or that would
pass for a queue at the store. A store can now speak for another of its own site; it could already send records and logs.

Aggregators only carry calm times. Their two ways to mislead have one remedy, which is that the store goes direct, and only direct, for 5 s:

- **They fail to pass beats on.** A member that has missed a store for 350 ms sends it a `Summons`.
- **They pass on the beats of a store that reaches no other site.** Its partners are the witnesses: a home goes direct once its standby is silent, and a
  silent standby is summoned. It then stays direct while any member suspects it, or it would come back to life and be given cells again.

The price is that a store behind aggregators gets 800 ms and not 600. In the simulator its cells are open elsewhere 0.93 s after it dies, and 1.35 s
after it is cut off from all but its site.

## Results

In the simulator a leader sends and receives 1,012 messages a second with 40 stores, and 1,050 with 160 (`TestAMembersMessagesDoNotGrowWithStores`).

These are idle labs on a crowded AMD EPYC machine: the median process's TCP segments, in and out, and its CPU time. Each is one run of 10 to 15 s.
The rest of a store's packets are lease probes and replication, which other changes cut before the last row.

| Build and size | A member's packets/s | An aggregator's, and CPU | Another store's, and CPU |
|---|---|---|---|
| Every store direct; 40 stores, 100 gateways behind routers | 2,473 | 1,110, 4.4% | 1,141, 4.3% |
| Aggregators and slower ticks; the same | 1,394 | 1,085, 3.5% | 851, 3.1% |
| `168fa61`; 80 stores, 10 gateways | 1,423 | 718, 2.6% | 323, 2.0% |

These are idle labs of `89acef4`, with two routers a site and ten gateways a host. Each figure is the median of three windows of 30 s, from `ss -tinp` and `/proc`.
No cell moved after the first boot. The larger lab started with 100 gateways and was then grown. Other work shared its cores.

| Stores, gateways | Cores, and how busy | Packets/s of the median member | Of the leader | The median store's CPU | The busiest's, an aggregator |
|---|---|---|---|---|---|
| 40, 100 | 5, 36% | 1,489 | 1,662 | 2.8% | 3.3% |
| 120, 2,000 | 19, 74% | 1,493 | 1,677 | 2.4% | 3.4% |

So a member's packets grew by under 1%. Its CPU did grow, from 5.9 to 8.6%, and the leader's from 8.1 to 11.7%.

**A lab of 160 stores has never come to rest,** so that size is only simulated. Two tries failed at a load average above 300, and two more on those 19 cores. In both of the latter a site's
proxy reached its limit of 20,000 files within 10 s, where the fullest needs 5,700 with 120 stores. Living stores were taken for dead. Which of the two caused the other was not traced.

- With 2,000 gateways from the start, ten cells still took no writes after three minutes.
- With 100, every cell served after 50 s, but site e's proxy stayed at the limit, and its gateways were not all ready 100 s after the lab was told to grow. Before that growth, e's member had
  2,379 packets a second, the leader 1,696 and the others 1,575 to 1,609. The median store used 3.9%.

The outage is no longer. These are medians of 40 simulated cuts with eight stores a site (`-bench Outage -outage-stores 8`), in ms to the last cell's opening:

| Site that is cut | Every store direct | Aggregators |
|---|---|---|
| A follower's | 375 | 371 |
| The leader's | 454 | 450 |

## False verdicts

The real detector ran for four times 30 minutes on simulated streams, with 2% loss and 20 ms of jitter, and with no `Summons` to help
(`go test ./internal/controller/failover/detect -run NoFalse -soak 30m -seed 1`, to 4).

| Conditions | Every store direct | Aggregators |
|---|---|---|
| Four stores a site; each process stalls for up to 150 ms once a second | | 0 |
| Eight stores a site; each stalls for up to 300 ms every 2 s, and stalls can follow each other | 10 | 2 |

No site was even suspected. Both of the two were aggregators, which beat directly and get 600 ms. The likely cause is stalls in a row; it was not traced.

A lab of 80 stores was overloaded on eight cores that other work shared. No cell moved in 30 s of steady load. But after a cut and its heal, at a
load average near 380, three living stores were taken for dead, one of them an aggregator. Whether they had really stood still for that long is not known.

## Pushes still grow

Each member sends each commit to every store: 160 packets, or 11 ms of a small core, twice in a failover. A store gets five, whatever the size.
Passing records down through aggregators would put a host that may stand still into every failover, to save a cost that is not paid in calm times.
Instead a member writes to its own site first, which at that size takes 2 ms. The other sites' stores hear sooner from their own members.

## Guessed wrong

- **The first tests passed without testing anything.** The simulator's few cells all lie on a site's first stores, which were the aggregators. It now takes the last.
- **Leaving aggregated stores out of a site's count of streams.** With its aggregators down, a site full of stores that beat directly would have had a lone store's wait.
- **A tail in the simulated outage,** of up to 2 s with eight stores a site, looked like ours. Every cell was open by 0.46 s. The simulator's clocks drift by 4%, which
  admission took for a queue on the way, and it granted almost nothing. With true clocks none of 80 cuts took over 650 ms; with drift, 12 of 160 did.

## The false deaths in a full lab were its network's

`bench --stores 16 --gateways 2 --users 100000 --rate 20000 --cut leader`, on seven cores that were 99% busy, moved 129 cells as `store_dead`. All were at one site, whose connections to the others had timed out.
A site's proxy carries all of its packets, and got the same share as each of 95 nodes. Its threads waited ten times as long as they ran. The site really was cut off, so no patience in the detector is the cure.

| One run each | Load average | Moves as `store_dead` | Check |
|---|---|---|---|
| Equal shares | 168 | 129 | fail: a cell took 49 s |
| Proxies' priority raised by hand, after the import | 319 | 91 before that, and none after | pass |
| Nodes give way to proxies (`cfb701b`) | 344 | 0, nor any other false move | pass |

The lab now lowers its nodes' priority when it has over eight for each core. Where Linux weighs sessions, only root can do that for so many at once. That lab is still overloaded: it served 12,000 a second, and its outage was 26 s.
