# The fifth year and the ordinary week, on a fifth of the machines

## The questions, written before the runs

Each feature below was measured alone, on one machine, where a packet costs a tenth of its real price and the data fits in memory. The smallest cluster with five sites of real stores can say:

1. Do two standbys, a hot merchant, a consumer of events and a backup fit together on the cores that the plain job needs, and through the loss of two sites?
2. With five years' history in buckets, do pages keep their aim, and how soon is a site whole again that returns on empty disks?

## Method

6db84a79 ran each once, on five stores and five gateways of eight cores and five members of two, with the lab's round trips. The machines were virtual, their packets passed a tunnel, and other tenants took up to 46% of one. MinIO on two further machines, 2 ms from every site, held the buckets.

| | The week | The fifth year |
|---|---|---|
| Data | 80 million users, 100 million entries | 700,000 users, 70 million entries over 1,825 days, of which 30 are local |
| Requests a second | 200,000, of which 20,000 pay one merchant | 50,000 |
| Beside them | Two standbys, a backup, and a consumer of all events | |
| The fault | Sites c and d frozen for 20 s, in a storm | Site c killed for 18 s, and back on an empty disk |
| The check | Passed, on 28 million attempts | Passed, on 8 million |
| Steady reads, ms: median; p99 | **44;** 197 | 42; 149 |
| Steady writes | 164; 474 | 121; 207 |
| Isolated; open; first write, s, of the median cell | 0.33; 0.49; **1.02** | 0.18; 0.31; 0.47 |
| The outage | **1.27 s,** where the aim is 1 | 0.51 s |
| First attempts that failed at surviving sites | 1,316 of 25 million, in one second | None |
| Three copies again, after the return | **Not within 53 s** | 8 s, for 0.44 GB |
| Events: median; p99 | 0.28 s; **26 s.** None of 14 million was out of place | |
| The backup's age, s: median; most | 2.7; 23 | |

So the features fit together, with the stores' hosts about half busy, and give right answers. The bold figures are misses that no run on one machine had shown.
The fifth year cost nothing that shows, but its history is a two-thousandth of the real one.

The first seeding, of 200 million entries, filled the buckets' disks. An entry takes 106 bytes there, but each of a cell's three stores writes the same objects, and MinIO keeps what is overwritten for some minutes.

## What the misses were

The lab's figures are from `bench --plan` on 32 EPYC vCPUs, three times in turn, before and after all the changes below. It had a million users, ten stores, two standbys, a consumer, and 80,000 requests/s,
of which 20,000 paid one merchant. After 22 s, sites c and d were frozen for 8 s, in a storm. Every run passed the check. The real machines were not tried again.

| | Before | After |
|---|---|---|
| Events: p99; longest, s | 10.3, 3.6, 3.5; 11.0 | 1.18, 0.89, 1.04; 1.44 |
| The outage, s | 0.92, 0.84, 0.75 | 0.69, 0.60, 0.70 |
| Of that, from the slowest cell's opening to its write | 0.39, 0.35, 0.32 | 0.20, 0.17, 0.18 |
| Steady reads and writes, ms: median; p99 | 11; 97 and 131; 203 | The same |

### Events

We suspected the client, at a frozen gateway. But the same freeze on a lab at 8,000 requests/s gave 1.0 s at p99, and the merchant's cell had no copy at c or d.
A cell gave a reader one page of 2,048 events in a round trip, and that cell's standbys are 80 and 90 ms from its home. At 20,000 events a second its reader fell further behind all through the run.

| Option | Verdict |
|---|---|
| Ask for several pages at once | A position has a hash of all before it, so the next is not known |
| Read a busy cell at its nearest copy | That may be the hot home, and may still be far |
| Longer pages for every ask | After an outage all 256 cells have more, which would take a gigabyte at the gateway |
| **Up to 8,192 events for a cell that filled its last page, and one such ask in 25 ms from a gateway** | Chosen. By reckoning, that turn takes a store 20 ms, and a reader 90 ms away gets about 60,000 events a second |

### The outage

Losing two sites leaves three cells in ten with one copy. Their new standby has only a tail, so the home must check its writes itself. A trace of one such cell's messages showed three waits in a row:

1. The home learned that only from the standby's first answer, a round trip after the plan. It now expects it of any store that the record does not name.
2. A wallet scans its outbox as it opens, so the first write needed an audit of those tables. That began with a flush of the whole cell, in 76 cells at once. An audit of a few hot tables now reads the buffers over the database.
3. The opening made the home forget what it had learned, which cost another round trip.

On four busy cores at 1,000 requests/s, one run each, the slowest cell took 0.46 s from its opening to a write, and 0.17 s with all three changes.
**The first and third alone gave 0.73 s,** on a busier machine: the flushes then came earlier, beside the plan's syncs. The second was not timed alone. The simulator had shown none of this, since its steps take no time.

The 1,319 attempts fell in the second in which the storm's callers first hung up, which they do after 1 s. The real run's median cell had no tail, and probably waited behind the held requests and those flushes. The lab does not show that part.

### Three copies

- **During the loss** nothing was wrong. A lost site's copies are made elsewhere only after 60 s. The 76 cells with one copy came first, and each store fetched about 15 MB/s of their 5.4 GB, which takes two minutes.
- **After the return** there were 5 moves a second, where the pace allows 10. A cell widened and failed back in one move, and a store that is a fifth busy takes over only one cell at a time. Five stores so had two moves under way.

Such a cell now widens where it is, which no store's load holds up, and fails back later. The price is a second move for each displaced cell. An open cell that can take its spare as standby comes before both.
`TestLoadedStoresWidenBeforeTheyFailBack` has 60 cells on three sites 6.9 s after one site's restart, against 8.2 s.
On a lab of four busy cores at 5,000 requests/s, one run each, 231 cells took about 30 s from the return, against 37, and now keep the pace. It made 369 moves against 312, and was still failing back at the end, after 65 s, where it had taken 50.

### Reads, and the uneven homes

Reads were not changed. Each site had 60% of the copies, so the median is a local read only while over five in six of those are quick. Otherwise it jumps to the nearest other site, 30 or 40 ms away.
Three gateways' histograms had 45 to 48% of reads within 25 ms, and 1% within 5 ms. Other tenants took a fifth of those hosts, and the planner made 83 moves meanwhile. The quiet lab gives 11 ms with the same features.
**Those 11 ms are the product's:** gateways and stores send in rounds, to save packets. So 5 ms is out of reach at this load without more cores.

The merchant's cell was not at site b. The planner had taken all but 3 of b's homes **before the load began,** while each store used 0.1 of its 8 cores. It believed CPU time from 0.05 of a core on, which on so large a store is all fixed costs.
Under load b did cost more, with 2.5 cores for 40,000 replies a second where c took 2.1 for 55,000. Site d, which lost half its time to other tenants, went from 57 homes to 2.

The threshold is now 5% of the median store's cores. Beneath it, CPU time can only bring a store's capacity back towards the others', unless its callers are waiting. Ignoring it altogether would have left a mended store without homes.
In `TestLargeIdleStoresKeepTheirCellsWhateverTheirFixedCosts`, one of five idle stores has twice the others' fixed costs. In 90 s it went from 51 homes to 19, and now nothing moves. Fixed costs of over 5% still [mislead the planner](planner.md#it-did-run-away).
