# A million requests a second for 400 million users

## The question, written before the runs

The [lean cluster](lean-cluster.md) served a million requests a second for 40 million users, and its stores filled when a site was lost.
`scripts/plans/large.json` has ten times the users, and 25 stores of eight cores. One machine can hold neither its data nor its load, and charges a tenth of the real price for a packet.

`large-fifth.json` gives each machine the same requests and data, on a fifth of the machines. So it is the smallest cluster that can say whether a store of eight cores carries its share through a site's loss with a storm, with and without a backup.
It cannot show what 20 partners cost a store, or cells of 1.6 million accounts. The whole plan runs only once the fifth has met its aims.

## The fifth

Three runs of a5c23e2e, one after the other on the same 100 server cores and data: 80 million users, and 200,000 requests/s. Seeding took 23 to 34 s. The stores were restarted before run 3.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The most that other tenants took of a store's host in the loss | **47%** | 4% | 22% |
| Steady p99, ms: reads, writes | 109, 209 | 105, 203 | 173, 263 |
| Outage | **23.8 s** | 0.55 s | **0.87 s** |
| Attempts failed at surviving sites: loss; return | **361,400; 962,597** | 0; 0 | 0; 0 |
| The busiest store's process in the loss, cores | 1.9 | 1.2 | 2.8 |
| Check | passed, 27 million attempts | not run | not run |

- **A store has ample room, if it gets its cores.** In run 2 one served 53,000 requests/s in the loss on 1.2 of its eight.
- **One crowded host spoilt run 1.** Every one of the slowest cells had its home on that store. Its threads ran at about 40% of their speed, so the host was 79 to 92% full with under two cores in the process, and the lag of its standbys reached 2.3 s.
- **We guessed that the lost time was our own doing.** That store's profile was full of first touches of memory, its heap grew by 2 GB in the loss, and a virtual machine can count the host's page faults as stolen time.
  So run 3 recorded both for each second, on fresh processes. One store grew by 2.5 GB with no time stolen, and another lost two cores while it did not grow. The guess was wrong.
- A store allocated 90 MB/s, or 2 kB a request.

A fourth run was to have a backup. Its first cut took 217 s on the idle cluster. The run was then called off, as it should be, since one load host's clock had drifted by 25 ms, and we gave the machines back before we saw that.

**With a backup,** on other machines, f591dbfe met every aim, and passed the check on 26 million attempts. The outage was 0.57 s, nothing failed at a surviving site, and the backup was at most 3.6 s old.
Other tenants took up to 21% of a surviving store's host, and 40% of the frozen site's. Stores used 1.5 to 1.7 cores. The first cut took 244 s, which [was then shortened](every-call.md).

## The whole

36c8bd20 ran `large.json` once, on 55 servers with 420 cores and 22 load hosts of four. It met every aim, as did its run of `lean.json`.
Seeding took 27 to 40 s a store. The check of 122 million attempts and 95 million ledgers took 130 s. There was no backup, since its first snapshot would not fit one of these machines' disks.

| | `lean.json` | `large.json` | Aim |
|---|---|---|---|
| Requests/s, with TLS | 150,000 over HTTP/1.1 | 1,000,000 over HTTP/2 | |
| Users; entries | 40 million; 400 million | 400 million; 500 million | |
| Gateways; server cores | 2,000; 185 | 25; 420 | 185, 500 cores |
| [Write outage](../docs/testing.md#the-outage) | 0.63 s, with the leader lost | 0.56 s | 0.7 |
| Attempts failed at surviving sites | none | none | 0.01% |
| Their p99 in the worst phase, outside the outage: reads, writes | 147, 248 ms | 128, 243 ms | 300, 500 |
| Their longest write: in the loss, in the return | 0.71, 0.48 s | 0.64, 1.37 s | |
| After the return: three copies, every cell at home | 7, 30 s | 49, 34 s | |
| Median host busy in the loss: gateways', stores' | 68, 33% | 28, 32% | |
| Attempts checked, all right | 18 million | 122 million | |

Callers who tried the frozen site's gateways lost 90,000 and 462,000 attempts, and p99 with them was about 1.1 s. In the lean run's loss, **the generator dropped or delayed 1.7% of its attempts**.

| At about 42,000 requests/s a store, steady | The fifth, run 2 | The whole |
|---|---|---|
| Partners of a store | 4 | 20 |
| The median store's process, cores | 0.86 | 0.88 |
| Its host, % busy | 19 | 32 |
| TCP segments that it receives and sends, a second | 36,000 | 85,000 |
| The median gateway's process, cores | 0.42 | 0.46 |

The code differs between the columns, and became cheaper. So more partners and larger cells cost the process little, but packets more than doubled, and the kernel's share of the host went from 8 to 19%.
The stores' and gateways' processes used about 34 cores of the 420. The rest is kernel, tunnel and room. We have not looked for the smallest cluster that passes.

- **One event is unexplained.** 48 s into the return, a standby lagged by 1.15 s and one write took 1.37 s. Nothing failed and no cell moved for it. It is probably why three copies count only from 49 s, when every cell was home at 34.
- Three stores' hosts lost 26 to 43% of their time to other tenants, with no harm. That is near the 47% that spoilt run 1 of the fifth, which we could not reproduce on one machine, so the risk stands.

## Two more questions, written before their runs

1. **Does one slow store still spoil the others' cells?** The gate on commits now keeps room from a slow standby (8c5f3295). On one machine, stores of eight cores cannot be slowed one by one. So the fifth runs again, with a surviving store let run for only 40% of the time.
2. **Does the whole plan hold with a backup?** The archive can be spread over several machines' disks. The fifth shows first how long the first cut now takes, and so what the whole would cost.

### A slowed store

5005cb86 met every aim of the fifth, with one store stopped for 3 ms of every 5. By chance another lost 49% of its host to other tenants. The outage was 0.57 s, nothing failed at a surviving site, and the check passed on 26 million attempts.
That is one run, and the old code did not run beside it. The second run below shows that crowded hosts are not cured.

The first cut, of 10 GB, then took 134 s, where it had taken 217 and 244. The stores needed about 35. The rest was the leader's reading, on half of one thread.

### The whole, with a backup

The archive was one SeaweedFS server of eight cores, with five machines' disks. A first try filled one disk, since its volume servers shared a port number. `backup start` failed, and named the storage's error.
On the second, 48 GB of snapshots took 140 s. **We did not wait for the leader to read them,** which would take about eight minutes. So both runs had that reading beside them, and the archive was never read whole or restored.

| | 810e24b3 | 6b9ab6f2, with 3495de80 |
|---|---|---|
| Before the load | Seeded, and idle for five minutes | The first run and its check. Then every node was killed and restarted, two minutes before |
| The most that other tenants took of a store's host | 34% | 54% |
| The median store's process, steady, cores | 1.0 | 1.4 |
| Outage | 0.52 s | **22.5 s** |
| Attempts failed at surviving sites: steady; loss; return | 0; 0; 0 | **128,135; 4,009,121; 1,006,540** |
| Their p99 in the worst phase, ms: reads, writes | 132, 240 | **3,798, 4,780** |
| The backup's median age in each phase, and its most, s | **21, 31, 44; 65** | **14, 31, 32; 45** |
| Attempts checked, all right | 122 million | 127 million |

**The second run missed every aim but the rate and the cores.** 99.2% of requests at surviving sites were answered at the first attempt, and 7,845 never.

- Every moved cell was open within 0.43 s. The outage is so long because it lasts until no probe fails, and one store went on refusing. It was the home of the five slowest cells.
- That store and one other lost 42 to 54% of their hosts' time. Both hosts were over 79% full with under 2.6 cores in the process. The first lost connections as silent even before the fault, and these machines carry their packets in a process of their own.
- 28 cells were moved as `store_slow`, but only in the return. Before that, 16 were moved as `uneven`, none of them off a crowded store. [Overtaxed stores](overtaxed-stores.md) says why.
- We cannot part the crowding from the restart. Some cells were still short of three copies 40 s into the load, and all stores read and wrote nearly twice as much as in the first run.

**The backup fell behind in both,** and caught up within two minutes of the load's end in the first. `status` said that the leader was reading the next cut.
We guessed that its half of a thread was the limit, and gave it four (3495de80). Its CPU hardly rose and the backup was still stale, so that was taken back.
The next guess is the link: the leader reads all of the log, and here it shared one storage server with its own reading of the snapshots. [The causes](backup-reading.md) were then found on one machine.

## The confirmed code

**The questions, written before the run:** does the backup now keep up at a million requests a second, on real links? And after a restart of every node, does the plan pass, or do [overtaxed stores](overtaxed-stores.md) hand over their cells? Only the whole plan has that rate, and several stores in a site.

**Both runs of f459698f met every aim of the plan,** and passed the check on 122 million attempts. [The results](results-many-machines.md#the-lean-and-large-plans-on-f459698f) have the figures.

| | First | Second |
|---|---|---|
| Before the load | The leader had read the archive | Every node was killed and started, about 50 s before |
| The most that other tenants took of a store's host; its % busy | 49%; 82 | 39%; 75 |
| Cells moved as `uneven` in the 30 steady seconds | 20 | 28 |
| Replies a second of the two fullest stores then, where the mean is 40,000 | 26,000; 36,000 | 27,000; 19,000 |
| The backup's median age in each phase, and its most, s | 3, 3, 3; 8 | 18, 7, 17; **41** |

- The first run's stores were nearly as crowded as those that had failed five million attempts. This time the fullest gave up cells before the loss, and none refused a request. The old code did not run beside it.
- **A new leader reads the whole archive again,** and the backup was stale twice meanwhile. Six minutes later that reading had not ended, and one download had timed out. The failover in its midst took 0.52 s.
- The archive was one SeaweedFS gateway with five machines' disks, and **no delay was added on the way to it.** So the long link was tested only [on one machine](backup-reading.md).
- Its first machine lost 45% of its time to other tenants. Uploads timed out, and `backup start` failed and said so. With another machine's address, the same archive went on.
- **The first reading took 355 s,** about 135 MB/s, where one machine had suggested 74 to 250 s. We did not find whether the storage or the leader's window was the limit. The archive was read whole and found sound, but not restored.
