# Shedding by bands

**The problem.** In 37f6551 credit returned when a store took a write, though most of a write's cost comes later. A storm's backlog so stood in replication, where nothing could refuse it, and most writes were done for callers who had left.
[Overload](../docs/overload.md) has the rules that replaced that law, and [this page](overload-limits.md#still-open) what the model still fails.

**Method.** Five stores and three busy loops share one core. Capacity is what 3,000 patient callers get. Callers offer half of it, then three times it for 10 s, hang up, and try three times. The figure is the goodput of the worst 5 s, as a part of the capacity.
`internal/tools/storm` has the same rig. The steps below are single runs on a machine whose speed swung by a third, so trust only large gaps. [Repeated runs](#the-first-repeated-runs) follow.

## What each change gained

| Change | Callers of 0.5 s | Of 1 s | What showed the need |
|---|---|---|---|
| Bands, one queue, a gate on commits, shared results (a15cecbc) | 56 to 69%, and it never ended | 103% | |
| A turn takes all transfers, and budgets follow what is served | 94%, over in 0.8 s | 119% | Pending transfers stayed at 6,000 after the surge. At 256 a turn they waited past their time-out, and were sent again |
| The same (000bf9d1), once stores had a loop for each core | **7 and 9%** | 55% | Rounds took 100 to 400 ms, and pings waited for them. Senders took that for a full path, and refused repeats at random |
| A pong says that its store is busy | 36% | | |
| Repeats that wait for a lease tighten the gate | 31%; the mean rose from 43 to 69% | | A lease of 400 ms cannot outlast a round trip of 600, and then no repeat is answered in time |
| A long turn sends before it begins on transfers | 60% | | |
| Steps wait for every worker, and demand is smoothed | 53 and 60% | | The band still swung from 47 to 231: retries of what the queue had refused counted as demand |
| Such retries are not counted (not kept) | **27%** | | They had been what drained the queue. The try that got served was now often a caller's last |
| They are refused at once, and a surge is seen sooner (13532cf5) | 60% with a gate of 600 ms, 76% with 450 | | |
| Whole batches on a shared core (68620763) | 76% | 79% | My own regression: once a write cost 10, a turn took only 34 |
| Flushes and audits give way (also 68620763) | 93% | 118% | Periodic flushes took 10 to 17% of a full store |

The reference mix collapsed to 5 to 10% until 2732f77c, and then gave 76%, with five busy loops for seven. Reads without a lease were cheap to take and did their work later, so no queue stood, and the cheap reads hid how long writes waited.

Before those last two steps, aa991e9d ran in turn with 37f6551 on a quiet machine, five rigs at once. It served 49, 80 and 82% to callers of 1 s, 19 to 80% to those of 0.5 s, and 6, 14 and 95% of the reference mix with seven busy loops, where 37f6551 served 85 to 96%.
Its capacity was also lower: 2,900 to 5,000 a second, against 3,700 to 7,100. That comparison has not been repeated since.

## Refusing less

**A lost packet passed for a full path.** The drill `rough-ready-routed` refused 64 requests at 1,000 a second, and 37f6551 none. A trace showed that no store was shedding. In each router that refused, one late pong had marked the path as queued for a second.
Then a burst met the next loss, and what was kept back "grew" while nothing came back at all. The last pong had been 5 to 9 ms late. Now a prompt pong ends the suspicion, and growth counts only between late pongs.
Stalls in the model did not reproduce this, so `TestABurstThatMeetsALostPacketIsNotRefused` follows the trace.

**A lane was shed for another's overload.** Once any lane was overloaded, so was each that had not been empty for 200 ms, though it held three requests. It now needs 100 ms of work of its own.
That was seen in the model. Whether it is why [stores at 66 and 77% refused probes](lean-cluster.md) is not known.

**A hot cell's refusals took the other cells' time.** With 2,000 gateways, 232 of their requests were refused. Refusals that give way to them left 164, since the backlog then lasted until its deadline and went all at once. Eight refusals for each of the hot cell's answers came in bursts, and passed only some seeds. Twice the steady ration leaves none on seeds 1 to 8, and four times leaves hundreds.

**Waits and commits were too long for callers of 0.5 s.** Newest-first also left a full store no reserve, since only the surplus waited. These are six surges of one lab on a busy machine, in requests a second over the worst 5 s. The first cell ran first, on the youngest lab.

| The queue of a full lane | Commits within 0.5 s | Within 0.35 s |
|---|---|---|
| Newest first, refused after 200 ms (as before) | 2,182 | 3,131 |
| In order, up to 200 ms | 2,535 | 3,823 |
| In order, 70 ms | 3,523 | **4,044** (kept) |

The model's store under a quota wants the 200 ms, and no rule that chose between the two satisfied both it and `TestAStormEndsWithItsSurgeWhateverTheSeed`.
Tried were a wait that follows the store's pauses, the same for reads alone, one that follows how often it runs dry, and a reserve by count.

**The failures at 80% load, and in a partition at 60%, are not refusals.** In three runs at 80% and one at 60%, every one whose kind was recorded was a caller's time-out. The median write took 0.45 s, of which 0.3 was its commit, and the queue was mostly empty.
A ninth of the stores' CPU went on flushes, half of that on opening a young lab's databases. No rule of admission mends that.

## Against 37f6551

681abd36 and 37f6551 ran in turn, three times each, with five rigs at once on 32 EPYC vCPUs. Answers were not checked. **The host was crowded:** in each run of a minute, the vCPUs waited 100 to 915 s in all.
The first run of 37f6551 had the worst of that, and measured so low a capacity that its other loads were light. In most of its later surges, and in ours of the reference mix, callers or gateways were full too.

| Case, in the order of the runs | 37f6551 | 681abd36 |
|---|---|---|
| Capacity, transfers a second (the first rig) | 646; 4,405; 4,614 | **2,631; 2,511; 3,246** |
| Capacity, the reference mix | 529; 8,565; 9,801 | **3,646; 4,703; 5,608** |
| A surge, callers of 1 s: % of capacity | 8, 3, 9 | 25, 92, 50 |
| Failures then went on for, s | over 7 each | 5.9, 0.9, over 6.9 |
| Callers of 0.5 s (two rigs) | 18, 0, 1; 25, 1, 1 | 27, 67, 2; 5, 41, 4 |
| Through routers | 6, 6, 3 | 33, 64, 34 |
| The reference mix, seven busy loops | 43, 18, 31 | **8, 35, 11** |
| A partition at 75%: % of capacity | 71, 2, 31 | 48, 64, 10 |
| Failed attempts at 80% load | 11,709; 12,022; 2,062 | 6,581; 1,128; 1,379 |
| In a burst | 2; 41,789; 62 | 15,375; 1; 11,329 |
| In a partition at 60% | 69; 104,122; 25,538 | 22,039; 2,382; 51,050 |

So on such a host no aim is met in the median run. Each commit was offered loads in proportion to its own capacity, and ours is 30 to 45% lower, as it was for aa991e9d. The cause is not known.
The run cannot tell the host's part from that of the store's new rounds (cfbb3ff4), or of the shorter waits and commits (03e0f3b7).

## What is missed

- **`rough-ready-routed` failed** in 6 runs of 9, until [a stalled commit](bugs/stall-taken-for-overload.md) stopped counting as an overload. [Later work](starved-stores.md) has the present state of the rest.
- **A cut at 75%** leaves the survivors 94% busy before any copying. Their commits then take 0.6 s, and the slowest pass a second, so time-outs go on. Shedding cannot mend that: a store's fixed costs must fall.
- **Callers of 0.5 s** time out now and then even at half of the capacity, so their failures never quite end.
- **A full router** that shares a core with 45 busy loops serves about 73%, since its senders allow it less of a queue than it needs to batch. With 80 its capacity ranged from 40 to 3,600 a second, and one run collapsed. With 24 the callers filled their own cores, and 1% was served. On a busy machine 681abd36 served 54 and 60% over HTTP/2, and a commit just before it 28% over HTTP/1.1, with the callers full too.

## Options

- **Steering the queue's length** (a15cecbc) swung the admitted part between 0.14 and 0.53, because the gate releases in jerks. Only a steady band lets repeats through. A budget now follows what its lane is served, and the queue's weights divide the capacity. That also removed the rules by which one class yielded to another.
- **Refusing at a full path with no queue at the sender** (a15cecbc) cannot tell a burst from a storm until the path holds a second's work. In the model, full routers served 18% at ten times the load. Keeping requests back costs nothing when it is mistaken, and gave 96%. It is a window again, but only while pings are late.
- **Windows in proportion to each sender's rate** left one site 13 to 65% of its share. The next hop now echoes the senders' mean rate, and the worst site has over 70%.
- **Widening the window by the gap between pongs,** for a router that waits for a core, ran away: a longer queue makes longer gaps. It served nothing in the model, and was dropped.
- **Repeats without a lease** would answer in an epoch that may have ended, so they were not tried.
- **Merging at gateways** went (bde61464), since homes now share every keyed write's result. An inquiry stays, as it must not run the write.

## The model

It passed designs that failed on processes, twice: its stores have no leases, transfers or long rounds. A calendar in place of its heap, and ending a buried host's run early, took its long tests from 1,250 CPU-seconds to about 300.

The redesign also [loosened several tests](weakened-tests.md#the-model-of-overload). `jerkRoom` was chosen by one of them. With its first form restored, 0, 0.15 and 0.35 gave about 80, 88 and over 90% beside a reserve of 200 ms, so it stayed.

## The first repeated runs

Five stores and three busy loops share one core of a busy machine. Callers send transfers, hang up, and try three times. A surge is three times the capacity for 10 s. Each figure is one unchecked run's worst 5 s.
The two columns are from different machines. A [benchmark](../docs/testing.md#bench) has the same rig.
[On a crowded host](shedding.md#against-37f6551), the later 681abd36 did far worse: 25 to 92% for callers of 1 s, 2 to 67% for those of 0.5 s, and 30 to 45% less capacity than 37f6551.

| Case, and when callers hang up | 37f6551 | About 51bc18fa | Aim |
|---|---|---|---|
| A surge, 1 s: capacity served | 22, 26, 113% | 99, 108, 123% | 85% |
| Failures then end within | over 6 s | 1.1 s | 3 s |
| A surge, 0.5 s | 5, 8, 41% | **21**, 74, 93% | 70% |
| Through routers, 1 s | 5, 38, 45% | 106% | 85% |
| The reference mix, 1 s, with five busy loops and two tries | | 131% | 85% |
| A full router, 1 s | | about **73%** | 85% |
| A cut at 75% of capacity, 1 s: load served | 8, 83, 92% | **87**%, and failures go on | 90%, and none after 3 s |
| Failed attempts at 80% load; in a burst; in a cut at 60% | up to 624; 5,304; 4,796 | **5**; 0; **508** | none |

## On a quiet host

The crowded run left open whether capacity had fallen by a third. So 37f6551 and 83422421 ran in turn, three times each, where the vCPUs waited for the host for under 0.4 s a run. [Results of aa95ce46](results-of-aa95ce46.md#storms) has the figures.
The medians of capacity differ by 11%, and the ranges overlap. Most of the crowded run's gap was therefore the host's, or else the new code suffers more from such a host: that is not settled.

## The rules' figures

- Pages, balances and writes share the store as 5, 20 and 75, and writes with a time-out of 5 s or more have a share of their own. While a starved store sheds writes, it sheds as much work of the reads, down to those shares.
- **A growing queue is an overload** once callers retry, or past 0.6 of their patience: the declared time-out up to 5 s, or else 1 s. Slow commits lower that. Requests are then refused after 70 ms.
- The refused hashes change, going round in 26 s. Cancels are never in that band, though the fixed limits apply to them. A store names the cells that have had no write for 5 s. The next write of each passes the band and every queue.
- **Background work gives way** to the store's *pressure*, which is 1 once a message has waited 20 ms, and 2 while it sheds. Audits, flushes, snapshots and copying slow down. Credits to payees wait for up to 2.5 s, and a resend 0.6 s more.
- An account that asks for over 5% of a store's work, in a cell with twice the usual, is **hot**. So is such a cell that has no such account. Hot ones share equally what the others leave, and at least 5%, and only they are refused.
- When over about 50 transfers from one cell are pending, and mostly to one payee, that payee gets a **lane**: a queue with its own limit. Its cell runs those credits after all other work, so cell-mates do not wait behind them.
- A router lets 262,144 requests wait. A store lets 65,536 wait for a cell, and up to 64 MiB for a worker. A round takes only a few new requests once it has started about 100 reads of the disk, which has 32 readers.
