# A partition on starved stores

**The problem.** In the [storms' rig](starved-stores.md), a partition at 60% of the capacity failed either about a hundred attempts or thousands. Each store has an eighth of a core, and callers hang up after 1 s.

**Method.** A build with `go build -overlay` logged each cell's steps, each round, collection and answer, and the CPU time of each job. The machine was crowded: the stores' core ran fixed work at 0.65 to 1.35 of its usual speed, and changed within a second.
That moves the slowest write by more than any one change below. So most gains are read from traces, and few are backed by a comparison of runs.

## What fails

The verdict came after 157 to 183 ms in every trace, and no band was set unless the cells had already been closed for a second. **So both of our first guesses were wrong.** The failures are time-outs, of three kinds.

1. **The hundred** are the writes in flight at the partition. They have already spent up to 0.45 s, and each step of the move then waits for a round of 40 to 80 ms. The table is of 49890310, in ms since the partition.
2. **The thousands** came when the heap reached new huge pages. One allocation of 25 kB took 10.8 ms of CPU, which is 87 ms here, and a failover met several. We take that for the virtual machine's host supplying the page. It happens in the last seconds before each collection.
3. **Late ones** have nothing to do with the move. The survivors are at 75 or 94% of their capacity, and a collection or a slow second fills them.

| Step | First cell | Median | Last |
|---|---|---|---|
| The plan reaches a store | 211 | 223 | 237 |
| It is saved | 244 | 294 | 372 |
| The marker is on the next standby's disk | 413 | 454 | 600 |
| `open` reaches a store | 506 | 559 | 705 |
| The first write is answered | 601 | 649 | 900 |

## Transfers wait for callers

About half of a transfer's CPU comes after its payer's answer: the credit and the settlement. A store whose rounds overrun now borrows that (a548a249). Its homes send only messages of a certain age, which grows while writes take over 300 ms, and otherwise shrinks by a quarter of a second each second.
While eight or more of its cells move, it sends and takes no transfers, feeds no spare, and applies little as a follower. A credit is up to 2.5 s later for it.

| Where transfers wait | Verdict |
|---|---|
| In the receiver's inbox | Only through a failover. Senders repeat a batch after a second, and what has built up would come in one long turn |
| **In the sender's outbox** | Kept. Nothing is in flight, and a shrinking age repays evenly |

In six alternating runs of each on a host at half speed, a partition at 60% failed 88 to 7,919 attempts before and 0 to 995 after. At 75% it was 175 to 14,672, and 24 to 4,081. That commit also sends the marker before it opens the machine.
**It flatters a capacity that is taken over 6 s, by up to an eighth by arithmetic,** and the rows' loads rise with that.

## The other changes

| Change | Evidence |
|---|---|
| A goroutine populates huge pages ahead of the heap (13c39992) | The loops' long allocations went. But at a third of the time it took much of the store itself, and at a ninth it fell behind: 372, 1,776 and 9,947 failures |
| So a store that is short of time collects before it outgrows those pages (b468e8a8) | 0, 0, 17 and 0. Marking costs about as much as two pages. A busy store holds up to 32 MiB more |
| A crowded store has fewer threads (51d2b7b0), since the collector fills them all | The slowest write at a collection: 1,065 and 1,315 ms before, 684 to 1,111 after |
| Only one sync goes ahead of overdue chores (54974dcc) | Each record brought a sync and each sync a turn, so that a store read no connection for 266 ms |
| A buffer notes its highest keys as each page fills, and the low-water mark rises every 32 messages, not 256 (6228a6de) | Opening an outbox searched the whole write buffer, at the home and again at the standby. That was 13% of a failover's CPU, and is 3.5%. With 20,000 messages buffered it took 1,130 µs, and takes 14 |
| A failover's syncs and ticks do not wait for the round's end (26e6a5fb) | One trace had a lease's end reported 140 ms after the last marker. Four runs each way showed no gain, but a collection fell on the partition in those that we looked at |
| A next standby still answers for early writes if `open` overtakes their sync (8f691f89) | It used to forget them until the home asked again: taken at 460 ms, acknowledged at 706. The slowest write was 1,047 and 1,109 ms before, and 864 to 1,117 after |

When the gate began to leave out the writes of late standbys, a store in a slow moment seemed idle, and repaid its transfers at three times the pace. Those writes now count for this purpose.

## What did not help

| Tried | The slowest write |
|---|---|
| Sending after each worker's turn, fewer pulses for cells that stay, and no replanning by the loader (979022bd, reverted) | 821 to 1,376 ms, against 841 to 1,512, in six runs each |
| Postponing transfers from 200 ms before a collection | 808, 1,528 and 1,531 ms there, against 721, 892 and 947 |
| No beat for a plan until its marker is durable | Not timed. In the simulator, a loss just after another site's return took up to 794 ms, not 467 |

## Two rules less

The postponer judged by late rounds whether its store was short of time. It now goes by the pressure, as all other work that gives way does (e83de353). And 26e6a5fb, which had shown no gain, was reverted (14dcc26c).

| In [pairs of labs](surges.md) | Before | After |
|---|---|---|
| Time-outs in a partition at about 60%, both changes | 127, 646, 177, 3, 799, 287 | 201, 327, 497, 5, 609, 198 |
| Capacity, the pressure alone | 2,456; 2,455 | 2,661; 2,448 |
| Median write at about 70%, the pressure alone | 396, 367 ms | 388, 390 ms |
| Time-outs in those | 0; 40 | 0; 1,057 |

We feared that a nearly full machine is under pressure more often than its rounds are late. So `bench` ran at 35,000 requests/s with everything on six cores, and every answer was right.
With these changes and [fewer sweeps](surges.md#a-second-pass) its outages were 4.9, 0.66, 3.1 and 0.70 s, against 4.3, 0.61, 3.5 and 0.71 for 42abda16, and the long ones failed over twice as many requests. One more took 5.2 s.
That is the full host's cliff, below. With later gateways and half the users, the outages were 0.56, 0.86 and 0.64 s with the two changes, and 0.92, 0.63 and 0.62 without.

## Still open

**Neither row passes with a margin.** These are four alternating runs on the crowded machine, by an outside harness that checks no answers, before the fix for late standbys:

| | 49890310 | 3df34bbe |
|---|---|---|
| Capacity, transfers/s | 5,391 to 9,318 | 6,322 to 10,556 |
| Failures at 60% | 40; 0; 54; 360 | 86; 23; 90; 2 |
| Failures at 75%, from 3 s on | 0; 27,614; 133; 5 | 1; 7,769; 0; 0 |

With that fix, three runs at 75% had 0, 2 and 0. On a quiet machine, 885bf14a met both aims in three runs of three. Two runs of `BenchmarkStorms`, with every answer right, failed 0 and 69 attempts at 60%, and met the aim at 75%.

The slowest write takes 0.64 s on a fast core, and about 1.1 s once that is a fifth slower than when the capacity was taken. A failover's profile is now flat. What is left are steps: the home saves the plan before it sends its marker, and `open` before it commits.
Each costs about 50 ms here, and is a safety rule. The change from `open` to `serving` also sends back what is in flight, which adds up to 0.3 s to some writes.

**A full host still has a cliff.** With everything on six cores, `bench` at 55,000 requests/s had outages of 2.8 to 6.9 s in four runs. In the three that were traced, no store, band or path refused for overload. By elimination it was the gateways' front end.

## Three other leads

- **What stretches a failback.** In one traced return at 30,000 requests/s, a second's longest write was mostly 0.3 to 0.39 s. It reached 0.49 s in three, which each had a collection and over a hundred slow cells. A move adds its steps to any such stall.
  The [large cluster's write of 1.37 s](large-cluster.md) came 14 s after the last move, so it was no failback. New huge pages would fit, but that is a guess.
- **A slow store still gets no floor of failback.** It would be failed over again within seconds, and the end of its probation already tries it again.
- **A drain after flapping** waits up to 192 s for a link that its cells are to rely on. `status` called that blocked, and said to mend the link. It now says how long the link must stay up (b5a7643a, trace `link_flapped`).
  We thought that the wait also kept cells from leaving a site whose links flapped, but a trace drained one in 28 s. The [starved cell's 42 s](testers.md) was not reproduced.
