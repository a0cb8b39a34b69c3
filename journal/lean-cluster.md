# The full size on 185 cores

## The question, written before the run

On the machines of `scripts/plans/lean.json`, 37f6551 failed 275,385 requests before any fault and 2.3 million while a site was frozen, and its outage was 23.9 s.
Each cause has since been reproduced and treated on one machine: [overload](../docs/overload.md), stores and gateways that used two cores at most, handshakes at a full host, and failback onto cold stores.

One machine cannot show whether that is enough. It cannot run 2,000 gateways at this rate, a packet on its loopback costs a tenth of one between machines, and its stores share one page cache.
So: does the plan now pass, with every answer checked, and if not, which role fills first? The plan's own machines are the smallest cluster that answers this.

## The runs

All are of 69f25e41, one after the other on the same data, each once. Processors differed by up to a factor of two, and packets went through a tunnel on each machine's own cores.
Seeding took 38 to 56 s and 9 GB a store. Run 1 is the plan. When it passed, we asked the same machines which role fills first, with one gateway on each host and HTTP/2 over TLS.

| | 37f6551 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Requests/s; gateways | 150,000; 2,000 | 150,000; 2,000 | 400,000; 25 | 1,000,000; 25, with `balance` |
| Steady: failed | 275,385 | **0** | spoilt | **0** |
| Steady p99, ms: reads, writes | 5,025; 5,178 | 131; 229 | spoilt | 178; 294 |
| Outage | 23.9 s | **0.66 s** | 11.5 s | 7.1 s |
| Longest gap in a cell's writes | 6.0 s | 0.62 s | 0.73 s | 2.7 s |
| Served in the loss, of the rate | 35% | 99.7% | 99.7% | 99.6% |
| Attempts failed at surviving sites: loss; return | 2,279,820; 656,173 | **0; 0** | 52,249; 0 | 14.5 million; 303,341 |
| A route's way to the last gateway in the loss: median, worst | 2.5; 6.8 s | 53; 60 ms | 60; 88 ms | 30; 33 ms |
| Median host busy in the loss: gateways', stores' | 96; 35% | 71; 28% | 24; 36% | 41; 59% |
| The median store's process, steady | 1.0 core | 0.49 | 0.99 | 1.5 |
| Check | not finished | passed, 18 million attempts in 27 s | passed, 46 million | passed, 127 million in 90 s |

Run 2 was spoilt by our mistake. A start time had passed by a second, so the load hosts refused it, but site c's hosts did not, and froze the site in the next run's steady phase. Only 40 cells had gone back when the planned freeze came.

## What they showed

- **The plan passes.** In the loss the longest write from a surviving site took 0.76 s, and in the return 0.40 s. All 102 cells went back within 30 s, and none moved for any other reason.
  The report's p99 in the loss is 1.0 to 1.1 s, but it counts callers who first tried the frozen site's gateways. There is no p99 for surviving sites alone. The generator dropped 31,261 attempts in the loss and 1,071 in the return.
- **Eighty gateways on a host are still dear:** 440 µs of the host for a request, against 540 before. With one gateway and HTTP/2 at a million a second it is 36.
  In a profile of a whole host, 36% of the busy time was our code, 40% the kernel on its behalf, and 15% the tunnel. No function of ours had 1%.
- **A million a second fits on 185 cores, but not through a site's loss.** Callers who retried at once made 3.5 million attempts a second. The cluster went on serving the whole rate, and the storm ended by itself after 7 s.
  Stores fill first: one's host was over 90% busy, with 2.5 cores in the process and the rest in the kernel and the tunnel. Two others refused probes while their hosts averaged 66 and 77%; the cause is not known.
  In the return one store was over 90% busy for ten seconds.
- **The outage counts until no later probe fails,** so one slow host decides it. In run 2 every cell took writes within 0.73 s. The failures came ten seconds later, through site a, while one gateways' host lost 65% of its cores to other tenants.
  That they were that host's is an inference. Callers did not use `balance`.

Not run: 400 million users, and a backup.

## A second question

Since those runs, transfers leave at once, a store answers between its rounds, and shedding begins sooner. The first two change the count of packets, which only real machines charge for. Does the plan still pass, on other machines?

On aa95ce46 it again failed nothing at a surviving site, and passed the check. **The outage was 0.76 s, which misses the aim of 0.7.** The median cell's was as before, 0.49 s. The five slowest all went to sites e and a, which are 90 ms apart.
The median write fell from 136 to 127 ms, and stores sent as many packets as before. Steady p99 was 128 and 220 ms.

## A third question

Links between stores now [keep their receive windows open](outage-on-real-tcp.md), and stores and gateways cost less. One machine showed no change in the outage. Is it now under 0.7 s on the plan's machines?

On 36c8bd20 it was 0.63 s, in one run that met every aim and passed the check. That was the harder case, since the frozen site had the leader: cells were isolated after 0.27 s, where other runs take 0.20.
The slowest cells still went to sites a and e, but only 0.09 s behind the 51st. One run cannot show that the windows were the cause. [The large plan's entry](large-cluster.md#the-whole) has the rest.

## With postponed transfers and windows to routers

**The question, written before the run:** a path to a router now always has a window, a slow host rations handshakes differently, and stores postpone transfers. All three were tuned on one machine. Does the plan still pass with 2,000 gateways on real hosts?

**It does not.** Three runs followed each other on the same machines and data. Stores and members were of 6b9ab6f2 throughout. Gateways and routers were started afresh for each.

| Gateways and routers | 6b9ab6f2 | 49890310 | 6b9ab6f2 |
|---|---|---|---|
| Outage, s | 0.58 | 0.61 | 0.59 |
| Attempts failed at surviving sites, all in the loss | **13,359** | 0 | **6,357** |
| Of them: no answer; not sent; 429 | 7,983; 5,376; 0 | | 3,360; 2,988; 9 |
| Their p99 in the loss, ms: reads, writes | **551, 603** | 132, 229 | **370**, 442 |
| The fullest gateways' host in the loss, % busy | 85 | 79 | 94 |
| The most that other tenants took of one: before, in the loss, % | 53, 25 | 27, 31 | 43, 42 |
| The most segments that one resent in the loss, a second | 1,135 | 1 | 730 |

Each passed the check on 18 million attempts. Some probes were late or dropped in each.

Callers who cannot send or get no answer point at a gateways' host, and not at the stores. The new code's runs had the more crowded hosts, so three runs do not prove a regression. But 36c8bd20 had passed too, on other machines.
The first suspects are the two changes to the rationing of handshakes (8525028e, 9c6b035a). They let in more clients where turns are small, which with 80 processes on a host they always are. The next is the window to a router (c481535b).
Nothing was taken back, since we had not found which it was.

## Gateways that watch their host

**The question, written before the run:** on one core, with 30% of it stolen and the callers behind a tunnel, twenty gateways fail as these did, and fail almost nothing once they give way to a busy host.
Is that the cause on the real machines too, and what does giving way add to the outage?

Four runs followed each other on the same machines and data. Only the gateways differed: 42abda16's, or those that lengthen their turns and pace handshakes on a busy host.

| Gateways | Give way | 42abda16 | Give way | Give way, and callers use `balance` |
|---|---|---|---|---|
| The most that other tenants took of a gateways' host: steady, loss, return, % | 51, 42, 46 | 37, 45, 49 | **70**, 54, 59 | 23, 22, 18 |
| Attempts failed at surviving sites: steady, loss, return | 1, 0, 0 | 0, **1,382, 2,966** | **14,914, 51,452, 17,232** | 0, 0, 0 |
| Outage, s | 0.64 | 0.59 | **1.94** | 0.54 |
| Their p99 in the worst phase, ms: reads, writes | 185, 266 | **609, 680** | **1,121, 1,179** | 144, 236 |
| The median read, ms | 72 | 66 | 78 | 72 |

Each passed the check on 18 million attempts. In the first, the frozen site had the leader.

- **Giving way moves the edge, and does not remove it.** With half of a host stolen it failed one attempt where the old code failed 4,348, for 6 ms on the median. With 70% stolen, a host has 1.2 cores for work that needs 2.4.
- That host took 62,000 connections over the first three runs, and dropped as many. The others took 12,000.
- The last run says nothing about a balancer, since the other tenants had left by then.
- So the suspects above were not shown to be at fault. The earlier three runs may only have ranked their hosts.

## The confirmed code

**The question, written before the run:** since those runs, gateways stop giving way while connections are short, overtaxed stores hand cells over, and a store wakes its second loop sooner. None of that has met real hosts. Does the plan pass, three times running?

**It does.** f459698f ran three times on the same machines and data, with no restart between. [The results](results-many-machines.md#the-lean-and-large-plans-on-f459698f) have the figures.
No attempt failed at a surviving site, and each run passed the check. Other tenants took up to 39, 40 and 32% of a gateways' host, which is less than what broke either code above. So these runs show no harm from the changes, and do not test the edge.

- Balance moved cells off the slower stores between the runs, so the frozen site had a part in 102, 91 and 89 cells.
- Some probes left up to 78 ms late, and the generator dropped 31,000 attempts in each loss.
- The median gateways' host is still 67% busy, with 16 TCP segments for each request.
