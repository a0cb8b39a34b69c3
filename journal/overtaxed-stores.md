# Overtaxed stores

## The problem

In [a run of the large plan](large-cluster.md#the-whole-with-a-backup), two of 25 stores lost half of their hosts to other tenants. Those hosts were 79 to 88% busy, beside a median of 42, for the 47 s before a site was lost.
One store then refused for four seconds of the loss, and the other before and after it. Five million attempts failed, and the first cell to leave either for its sake left 77 s into the load.

## Why relief waited

This is from the run's events and the code. The leader's measurements were not recorded.

| What could have helped | Why it did not |
|---|---|
| A failover as `store_slow` | It needs half of the median's CPU time, or a quarter of its work. Stolen time counts as a process's own, so these showed 1.6 times the median's |
| Balance | It needs 20 s in which no cell moves. The members had restarted 45 s before the load, so there was one such window before the loss. It takes two to believe in half speed, unless the store is strained for most of one |
| Balance in the loss, and the return | It is off while a site is lost and for 20 s after a storm, and each failback restarts the window |

The failover took their homes from 14 to 17 and from 12 to 14, where the mean had been 10. And failback gave the slow one all its cells again after its probation, since it asked how busy the process was, and not the machine.

**We had misread the report.** No `uneven` move put a standby on a crowded store. The two that it listed changed the home, and kept the standby that they had.

## What was built

A store is *overtaxed* after 2 s without room, while over half of the others have some. Its capacity in the planner is lowered at once, and the planner swaps roles away from it (056cdb98, 546a8e3b). [Failover](../docs/failover.md#slow-stores) has the rule.

| Option | Verdict |
|---|---|
| Widen `store_slow` | Overload would cause failovers [again](slow-stores.md#full-is-not-slow) |
| Move cells to its neighbours in the site | They have no copy, and the full store would have to send one of 300 MB. Balance does that later |
| Have a failover pass over an overtaxed standby | It has the only sure log, so it would have to send that first |
| Only the leader's interim placement | Failback would undo it. It is used for the homes that a lost site has left |
| **The wanted placement** | It outlasts a change of leader, and measured balance gives the cells back |

What went wrong first:

- **Sparing a store that does twice the usual work,** as one with a hot cell. In a storm, retries gave the victim 2.7 times the median's. The rule now looks at its cells.
- **Steps without end for a full machine.** In the trace `wander`, a store that kept up lost all its homes. It now takes one step, and more only while strained. The machine must also be 1.6 times as busy as the median, not 1.5, which leaves that trace to balance.
- **The probation of a slow store, 24 s.** Under a quota, a relieved store looks as good as any. In ten minutes of the tests' model it shed for 22 s, with 131 moves. With five minutes it is 6 s and 31 moves. The old rules gave 198 s and 228.
- **Taking an overtaxed home's word** that its followers lag, and moving its cells one at a time. Mending both took one run from 978 failed attempts to 242, which is within the spread below.

## On processes

Ten stores shared three cores, at 3,000 requests/s. One was built with the race detector, to be slow and yet show much CPU time. It used 0.7 of a core, and a cgroup then held it to 0.23. Site c was partitioned under a fivefold storm.
Old and new alternated, but for the first old runs, which alternated with a draft. The figures are attempts that failed at surviving sites.

| The quota begins | 42abda16 | 546a8e3b |
|---|---|---|
| 17 s before the loss | 116,535; 148,666; 122,067 | 648; 4,023; 235 |
| 3 s into the loss | 174,756; 209,746; 228,979 | **69,646; 36,509; 178,917** |

The old code moved nothing before the return. The check passed in all six new runs. In the four old ones that were checked, it missed credits while the quota was still on. Two of those were looked at again with the quota lifted, and passed.

## What is left

- **The second row is not cured.** A store that is seconds behind gave up one or two cells a second, so relief took 20 s, or did not end before the return. In the worst new run one cell acknowledged no write for 34 s, as in an old one.
  A planned move needs the old home to seal and send its log, and four go at a time. We did not trace which wait was the longest. The next thing to try is the standby as the log's source.
- Even a mild case sheds for 4 s in the tests' model: the verdict takes two.
- The wanted placement is left alone during an operator's moves, a stop or an evacuation.
- None of this has run on many machines, and the rule for a full machine has run only in the tests' model.

## The store that was never relieved

In [the second run at full size](where-the-time-goes.md#again-with-events-fair-shares-and-the-quarantine), a4 shed for 18 s and its host stayed 85% busy for two minutes. Its four partners were under 70%, and refused nothing. The count of unsettled cells shows that the wanted placement never changed for it.

**The planner's loads were stale, and wrong.** A cell's load is its answers, over 20 s in which nothing moves or is copied. The cluster came to rest 38 s before the load, so its second window ended 2 to 3 s into the load, and was believed.
a4 had then loaded a fifth of its accounts, and was queueing nearly everything. The leader's samples give its cells 0.2 to 0.4 of the median store's work in those seconds. Even at the least capacity, 0.375, it seemed no fuller than the rest, so each step of relief found nothing to move.
The next window ended 140 s later, after the run, and balance then moved a4's cells at once. The estimates themselves were not recorded, so this is inferred. The tests' model does the same when given such a window.

**Relief put that window off.** It was meant to copy nothing, but two of the planner's moves in a row could change a spare. One such copy, from the slow c1, stopped all measuring for 24 s, and two more did so after the return.

**c1 waited for accounts.** Its ten moves were planned 4 s into the load, and nine waited 10 to 19 s. Its partners' memory shows them loading for just that long: loading gives way to callers.

| Option | Verdict |
|---|---|
| Believe no window in which a store sheds | Estimates can be stale for other reasons, and a hot cell's store would never be measured |
| Count all cells alike in relief | A store with a few heavy cells would seem idle in the same way |
| Drop the least capacity | A full store takes one step, which would still do nothing |
| **The verdict overrules the estimates** | Before each step the store's cells are scaled up, until it is as full as the median. The next window replaces that |

Relief now keeps a cell's three stores, and does not wait for accounts: a failover does not either, and a new home loads its own first.

| In the model, 25 stores | Before | After |
|---|---|---|
| Its cells were measured at a tenth, and it sheds | Sheds to the end; no move | At most 3 s |
| The same, and its machine is only full | No move | A quarter of its homes leave, or more |
| No store has loaded its accounts | Sheds to the end; no move | 3 s |

We first suspected the aggregators, since a4 beats through them and the stores that were relieved do not. A lab relieved such a store as quickly as any.

## A starved store with the last copy

With [quiet cells served](bugs/quiet-cell-shed.md#the-store-names-them), we looked for the gap of 34 s on processes. One store of five was moved beside busy loops, under a fivefold storm of transfers. Each row is one run of 35 or 45 s.

| Its share of a core | Transfers/s | Another site is cut off | A cell's longest gap, s |
|---|---|---|---|
| 0.5% | 4,000 | never | 2 |
| 1.6% | 4,000 | 3 s before | 5 |
| 11% | 10,000 | 3 s before | 8 |
| 1.6% | 4,000 | at that moment | 13 |
| 2.8% | 8,000 | at that moment | 9 |
| 4.8% | 8,000 | at that moment | 23 |
| 1% | 8,000 | at that moment | **42, to the end** |
| 0.5% | 4,000 | at that moment | **34, to the end** |
| 1.6%, for each of two stores | 4,000 | 3 s before | **42, to the end** |

In the two long gaps that were traced, the cell had no sure log but on a starved store. That fell silent for seconds, was found dead, came back, and was given a new plan, about every 9 s. In effect both of the pair were lost.
At 11% the store shed for the whole run, and one site's probe of one cell failed for over 30 s. Nothing moved, probably since the shared machine made every store look full.

**It is not fixed,** and `TestAStarvedStoreHandsOverTheCellsWhosePartnerIsLost` shows it. `TestEveryCellTakesWritesBesideABadlyStarvedStore` is its control.

### An attempt

We ran that test on three cores, where it asks for four, with trial builds. The store has 0.5% of a core, or 150 ms of work in the 30 s, and the only sure log of 26 cells.
It was found dead every few seconds, often 0.6 s after it had been given a plan. Its peers also closed its connections as silent, and new handshakes timed out.

- **Source:** a store that is stalled, slow or on probation is only the log source, and a plan is not given up for its source's silence.
- **Rest:** a home sends a spare nothing for 10 s once that is 0.7 s late. The store is the spare of over 100 cells.
- **Patience:** no node closes a silent connection for 30 s, where it now does after 2 or 3.

| Build | Cells handed over, of 26 | A cell's longest gap, s |
|---|---|---|
| As it is | 0, 0 | 34, 34, both to the end |
| Source, but given up if that stalls | 6, 2, 26 | 34, 34, 33 |
| Source | 6, 0 | 34, 34 |
| Source and rest | 8, 14 | 37, 34 |
| Patience | 0, 0 | 34, 34 |
| Source and patience | 26, 26 | **25, 29** |
| All three | 26, 26 | **14, 22** |
| Source and rest, with patience only after a late answer or a late tick | 15, 26, 26 | 38, 37, **14** |

Builds and other tests shared the cores during several of these runs, among them those of the last row.

So using the store only as a source is needed, and is not enough. We had not expected that the connections matter as much. The two builds that passed each time have every node wait 30 s on a dead connection, which is all the time that the promise allows.
The drill `dead-connections` passed its one run with all three. But the controller's verdict that two stores have no connection rests on that time-out, and we ran no other drill.
None was kept. The changes that leave the time-out alone did not meet the 30 s, and would keep callers waiting on a source that may be dead.
The next thing to try is to dial again without closing the silent connection, and to use whichever speaks first.
It was not tried for this release. It changes every node's connections and the verdicts that rest on them, and only together with a change to plans can it meet the 30 s, which the two builds that passed did by as little as 1 s.

## What a restart of every node costs

We suspected minutes of audits or refilling, and found neither. Five stores with four million users took 20,000 requests/s for a minute, and all nodes were killed and started.
Every cell had three copies after 17 s on four cores, and no snapshot was fetched. Four seconds later a store was as idle as before. Under load it then used 0.31 to 0.36 of a core, against 0.30 to 0.37. It wrote 3.5 to 4.0 MB/s, against 2.4 to 3.8, and read as much.

A start replays the log and loads the accounts. Loading gives way to callers, except for a home's own cells. The audit gives way too, and always runs.

The large run's events show no new spare after the restart, and the two crowded stores' logs no snapshot. "Short of three copies" also counts a spare that is 0.7 s late, and was last seen just as a crowded store lost its connections.
So crowding explains that. The doubled reads and writes are not explained. The first run began with empty buffers and the second did not, but that is a guess.
