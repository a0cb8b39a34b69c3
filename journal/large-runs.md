# The large run, repeated

## The problem

[The first large run](real-machines.md#what-only-544-machines-showed) gave no wrong answer, but left cells without a write for 12 s, and broke the
checker's 30 s rule. That rule is strict: the outage lasts until no later probe fails, and a step's 45 s include the site's return. So one probe
of some 250,000, shed as the site comes back, breaks it. We kept the rule and the plan, and changed the system. The gaps fell by a factor of two to ten, and the rule is still
broken in most runs.

## First, where the core goes

We had blamed 2,000 gateways, or 400 million entries, for a store's carrying only 700 requests/s. On 57 machines neither was the cause. The same load
through 25 gateways [cost as much](scale-relays.md#again-on-small-machines), and reads of the disk were 50 a second. At 600 requests/s our process had
a fifth of the core, the tunnel a quarter, and [syncs a fifth](storage-log.md#what-a-sync-costs-on-one-core). Near its quota the machine is throttled, which
shows as up to 30% stolen. So the "hypervisor's steal" that we took for the cause of ill hosts was largely a result of their being full.

What kept them full was ours: a gateway [probed a late store](scale-storm.md#levels-a-share-again-with-losers-that-wait) up to ten times for each request.
Offered 18,000 requests/s, those 15 stores decayed for 30 s, and one refused 2,700 a second while it served 700. With levels and fewer probes they served 19,870 of 20,000.

## The runs

All had 80 stores, 2,000 gateways, 40 million users, 400 million entries, 25,000 requests/s and `peak.json`. The gaps are the slowest cell's, in seconds.

| Commit | Machines | Stores' hosts, busy: median, most | Frozen | Cut | Power loss | Checker | What it showed |
|---|---|---|---|---|---|---|---|
| `a4a2fd0` | 544 | 48% | 12.4 | 11.4 | 4.0 | fail | The pace came too late |
| `6aa3255` | 250 | 51, 77% | 0.74 | 1.30 | 0.97 | none | 17 load hosts refused their clocks, so it ran at 16,000/s |
| `b7ceab5` | 250 | 61, 85% | 0.94 | 1.27 | 1.36 | fail | Three probes were shed at the heal, 45 s into the step |
| `8833564` | 250 | 59, 84% | 0.72 | 1.93 | 4.31 | fail | Two stores tipped over as sites returned |
| `c9301c6` | 250 | 65, 91% | 1.37 | 3.07 | 1.26 | **pass** | The cut was seen as dead stores, so the trial killed no leader |
| `c9301c6` | 560 | 69, 94% | 0.82 | 3.41 | 5.83 | fail | Relieving a slow store tipped its neighbour over |
| `4394b01` | 250, new ones | 68, 91% | 1.96 | 2.09 | 1.77 | fail | Snapshots again, and probes shed 45 s into the cut's step |

The same load kept the same number of hosts 48 to 69% busy, as processors differed from one day and hour to the next. The 560 machines' first start was
abandoned within a minute: five load hosts had begun before the cells were open.

## The return is harder than the failure

The failover itself was never the trouble. While a site is away, the fullest survivors are at 90%, and the return then asks more of them.

1. **Its 400 gateways all want a handshake with each.** That filled 52 hosts for 6 s. The turnstile's own sign of a busy core, a late timer, does not see
   a core that the tunnel has. A line now gets only its share beside the gateways being served (`e3d5d16`). That was not enough: the share was still a third of
   a core. So a store with a queue lets in five a second (`c9301c6`).
2. **Slow handshakes are harmless only if nobody needs them.** A gateway is now not ready until it is connected to nearly every home.
3. **The store refused writes that could still wait.** In a throttled cell it gave up on one after a quarter of its timeout, which suits 250 ms and not 5 s.
   Those refusals were most of the failures. It now keeps back only the last second.

Each had a flaw that review found. Gateways just let in counted as served, so a restarted store took 16 s over 2,000 instead of 4. And under a lasting
storm five a second went on for ever, and a healed site's last gateway was ready after 30 s. That limit now ends after 10 s.

Two looser settings were tried in the model and dropped. Letting patient callers queue for 700 ms, falling over 10 s, broke two bounds on waits. Keeping
back 0.75 or 1.5 s, and not 1, served 88 to 89% of capacity where a test asks for 90. At 1 s it is 91%, so that test has no margin.

## A store that sent for 350 ms

Offered 70,000 requests/s, the 80 stores moved cells for `store_stalled`, `store_dead` and `link_cut`. The samples showed two or three syncs a second, and no queue at
all. A batch was sized by the time to work through it, at some 10 µs a request. But sending a reply took 1 ms, as the tunnel runs inside the call. So the worker
emptied its inbox and then sent for a third of a second, and the valve saw an empty inbox. Sending now counts in a batch's size (`8833564`). One run each:

| | Before | After |
|---|---|---|
| Served a second, in the last 25 s | 60,600, and falling | 66,800 |
| Cells isolated for a fault in those 25 s | 39 | 0 |
| Syncs a second at the fullest store, typically | 2 to 4 | 4 to 15 |

## Relief that cost more than it gave

In the run on 560 machines, a store was found slow while a site was down. Its eight cells were moved at once, and those with no spare took a standby tail first.
A neighbour at 84% got another home and a snapshot to send, two seconds before the site returned. It served almost nothing for 8 s, and was then declared dead.
Such cells now wait 10 s more, as losing the others is often enough. A trace shows the new order.

**That did not cure it.** In the last run a store was again found slow during the cut, and a standby's lag again grew for 48 s, as it does while a snapshot is fetched. Two
full stores shed probes meanwhile. The lag began some 4 s after the cut, too soon for the new wait. A failover also passes over a slow spare, which may be what
started it, but the events were not kept. The machine time was then spent.

Snapshots' harm, and a fault in the first second of a heal, were later [reproduced and cured on one machine](copying.md). Placement that weighs a store's hot accounts and its processor would also help, since the same few hosts were full in every run.

## A level that nobody could withdraw

Not these runs but the benchmark at 150,000 requests/s found that levels had brought a fault of their own. A healed store reads the cut's backlog, sees seconds of delay and
sets the top level. It is then home to nothing, so it has no reply on which to withdraw it. If a second cut gave it cells within 10 s, their patient
writes were refused, and the outage was 1.1 to 1.6 s in five runs of five.

| Cure | Result |
|---|---|
| Every level ends after 2 s without news | In the model, 2,000 gateways on five full hosts hear less often than that. Nothing was served, and the queue reached 71 s |
| Only a standby's level ends so, and the all-clear is repeated for longer | It leaves a new home's level, behind which no request may pass to fetch the all-clear |
| **A gateway drops the stale level of a store that was home to nothing, when that joins a pair** | Chosen |

## Why not 150,000 requests/s

A lone request costs a store about six packets, so one of these machines carries 800 to 1,300 a second. A cell at the full rate is 586, and after a cut some store is home to two,
however many there are. More than about 100 stores would also fill the members, whose hosts are 50 to 60% busy with 80. So on these machines the limit is the
machine, at any count. That is arithmetic, and was not run.

**That conclusion was wrong.** The six packets were not the machine's doing but ours: each store had 2,000 senders, so no request shared a packet. With one
sender in each site, 40 of the same stores served 150,000 a second. We had measured what a request cost, and never asked whether it had to. See [routers](routers.md).
