# The fifth year and the ordinary week, at full size

## The questions, written before the runs

[A fifth of the machines](first-small-runs.md) ran each of these for about two minutes. One machine can hold neither 2,000 gateways at their rate nor a million requests a second, and its packets cost a tenth of real ones.

1. Does the brief's size keep its aims for 20 minutes when nearly every page is cold, through a site's loss, its return on empty disks, and a restart of every node?
2. Does a million requests a second keep them for ten minutes with two standbys, a hot merchant, a consumer of events and a backup, through the loss of two sites?

The smallest clusters that carry those rates through a loss are those of `lean.json` and `large.json`.

## The fifth year

`fifth-year.json` ran on [the lean cluster's](lean-cluster.md) 185 cores. Seeding 400 million entries over five years took 6 to 8 minutes, and put 49 GB in 39,000 objects. A store then had 1 GB, of which 0.6 was the index: 7.6 bytes for a cold entry.
That is ten entries for each user, so nearly every page is cold, but a cell has under a thousandth of its true fifth year. Eight machines of six cores held the objects, 30 ms from every site.

### A place that is too slow gave nothing

A tenth of the requests are pages, which makes 13,000 reads of the place each second. Our MinIO servers could not carry that. But in the first try they did not give what they could: at the store that we watched, **97% of fetches failed,** and did so for as long as the load lasted. Balances and payments went on.

A fetch had 2.5 s for its wait and its call together, and the queue was first in, first out. Once that was 2.5 s long, each fetch got its turn just before its end. Its call was given up, which closes a connection, so the store opened 1,500 a second, and the place worked on calls that nobody awaited.

| Option | Verdict |
|---|---|
| Newest first | It also keeps the served ones quick, but needs a queue of our own in place of a channel |
| Let a call run on after its caller has given up | The block is cached for the retry, but a dead place then holds the turns for longer |
| **Wait at most 1 s for a turn,** which leaves 1.5 s for the call | Chosen (cb319492). A burst that needs 1 to 2.5 s to drain now has its tail refused |

With calls of 200 ms and 3,000 offered a second, `TestASlowPlaceGivesAllThatItCanWhenAskedForMore` served 14% of what the turns allow, and now serves over 90%. On the same machines and MinIO, a run of a minute then served about two pages in three.
No test had offered a place more than it could give for long, and the fifth of the machines had asked for a third as much.

### The run

So that the storage would not decide the result, the objects were then copied to a plain file server that answers ranged reads, on the same machines. **That stands in for a provider's storage, and is no S3 server.** The code was 6710e9f5 with that cure, on the data that the two tries had left.

| | Steady | Site c is killed | Its return, empty | Stores and members restart | Routers and gateways restart |
|---|---|---|---|---|---|
| Seconds | 268 | 30 | 210 | 500 | 160 |
| Attempts that failed at surviving sites | 6,669 | 10,616 | 11 | 71,763 | 24,812 |
| Their p99, ms: reads; writes | 303; 434 | 370; 591 | 282; 413 | 451; 591 | 392; 470 |
| Stores' hosts, % busy: median; most | 71; 80 | 70; 93 | 67; 88 | 68; 80 | 61; 78 |
| The most that other tenants took of one, % | 49 | 66 | 65 | 26 | 21 |

The check passed, on 196 million attempts and 38 million ledgers. Four requests got `history_unavailable`. The generator sent 2.4% of its attempts late. A store had at most 4.1 GB of memory and, at the end, 1,300 to 1,800 open files.

- **The lean cluster has no room for cold pages.** Its median store's process took 1.4 cores, where the same rate on local history had taken 0.5 with older code. A profile shows about 0.45 ms for a page, spread over the S3 library (11% of the store), unpacking a block (8%), the index (5%) and rows. The packets to the place come on top.
- **The outage was 1.77 s,** and the median cell's 0.73. The five slowest all had e1 as their new standby, which lost 66% to other tenants. The lost site had the leader.
- **Three copies took 207 s** after the return, for about 2.2 GB a store. Half of one store's cells came in 30 s. The last came from a single crowded source, which gave way to its callers at about 2 MB/s. A cell is fetched from one store only; taking it from the less busy of its two would have helped.
- Hosts that were nearly full made the planner move 231 cells to even the load. Most failures were refusals while a host was over 90% busy.

**The rollout was not made.** These machines allow no remote command, which `cellgate rollout` needs, so each host restarted its own nodes on a timetable, if `status --safe-to-restart` passed. Site a's stores did so. Our script then failed to start one of them, as its child still held the lock that says that it runs, and we noticed four minutes later.
The other sites' stores rightly found it unsafe, and were not restarted. All members, routers and gateways were. Callers had no load balancer, so most of the last column is calls to a gateway that had stopped.

## The week

9313e2e1 ran `large-week.json` once, on 420 cores, with 36 load hosts of four. SeaweedFS on six more machines had the backup, 2 ms from every site. The first cut came within three minutes, but `backup start` took 11 minutes, since the keeper first checks the 48 GB. The load began after six.
Other tenants took a mean of 18% of the stores' hosts, and the generator sent 2 to 3% of its attempts late. The check passed, on 615 million attempts and 271 million ledgers.

| | Steady | Sites c and d are frozen | Their return |
|---|---|---|---|
| Seconds | 385 | 30 | 168 |
| Attempts that failed at surviving sites | **3,818,099** | 177,547 | 17,140 |
| Their p99, ms: reads; writes | 197; 388 | 203; 359 | 218; 451 |
| Their median | 45; 166 | 46; 166 | 53; 178 |
| The backup's age, s: median; most | 5; 40 | 15; 26 | 48; **82** |
| Stores' hosts, % busy: median; most | 61; 80 | 61; 84 | 66; 81 |

**Two sites' loss did what it should.** All 231 cells that they had a part in took a write within 0.93 s, and the median within 0.69. Four other things went wrong.

1. **One starved store cost more than the two sites.** As the load began, other tenants took 60 to 68% of a3's host. It served next to nothing for 13 s, and up to 23 cells waited for it, some for over 9 s. Its beats reported stalls of under 0.3 s until the end, so the members only moved its cells at the planner's pace, until its links were found cut.
   With two standbys a store is a member of half as many cells again, and each waits for its slowest. Nearly all of the steady phase's failures fell before the 32nd second. The cure would be the one that [a starved store](overtaxed-stores.md#a-starved-store-with-the-last-copy) needs.
2. **The outage, by its definition, was 18 s,** since it lasts until no probe fails. In the 17th second of the loss, b1's disk stopped for over a second while it was writing 160 MB/s of new copies. Requests were refused for under 2 s, and no cell went over 1.45 s without a write.
   The [new rule for slow syncs](soak.md) moved b1's 46 cells then, and acted twice more in the run. Those stalls seem to have ended by themselves, so here it probably gained nothing, and cost 109 failovers and their way back.
3. **The merchant's consumer never caught up.** The median event took 0.28 s, but p99 was 203 s. Of 34 consumers, 33 were at most about 20 s late. The other had the merchant's cell, of which a3 was a standby, and ended 250 s behind.
   Asked afterwards for old events, that cell gave pages of 300 to 1,300, which is about 8,000 a second, where the merchant makes 20,000. So the longer pages that [cured this on a lab](first-small-runs.md#events) seem to help only while a reader's events are in memory. None of 224 million events was out of place.
4. **The return did not end in 168 s.** 178 cells were on three sites after 42 s, but two more stores were failed over, and some cells were always short of a copy. The backup fell behind meanwhile. All was well when the check ended, 11 minutes later, though the new keeper had checked only the cuts from before the loss.

The median read was 45 ms, where the aim is 5. As [before](first-small-runs.md#reads-and-the-uneven-homes), only three reads in five have a copy at their site, and crowded hosts added 13 ms to each.

## Each aim of version 2

[The results](../docs/results.md) have the methods. Where no run at full size says otherwise, a figure is from one machine.

| Aim | Target | Reached | Verdict |
|---|---|---|---|
| One site's outage | 0.7 s | 0.45 s; 1.77 at the brief's size, on full hosts with cold pages | Met only with room |
| Local bytes for a cold payment | 12 | 7.5, and 7.6 at the brief's size | Met |
| A hundred times the history | Within 20% | Writes' p99, the outage and memory are. Reads' p99 is 1.4 times | Partly met |
| A refill with 30 days local | An hour | 109 to 163 MB/s, which would be 41 to 61 minutes for 400 GB. About 10 MB/s on the full hosts | Met only with room, by extrapolation |
| Serving after a restore | An hour | 6 s at 100 million entries. None ran at full size | Not shown |
| The median read | 33 ms; 5 with two standbys | 32 at a low rate and 41 at 150,000/s; 11, and 45 at full size | Missed under load |
| The median transfer, until settled | 200 ms | 195 at 500/s, and 214 at 3,000 | Missed narrowly |
| Cells that two sites' loss closes | None | None | Met |
| One account, through a failover | 100,000 credits or 40,000 debits a second | Both, but one run of three had credits 1.07 s late | Met |
| An hour of faults | 99.999% within 2 s | 95.4%, with all nodes on two cores | Missed |
| A credit reaches its consumer, p99 | 0.5 s | 0.35 s; 203 s at full size, for the merchant | Missed at full size |
| Stores' CPU for a transfer | Half of b12e7723's | 9 to 16% more | Missed |
