# Where a surge's goodput went

**The problem.** At 49890310 a surge of three times the capacity served 64 to 129% of it in the worst 5 s, and a burst of 1 s could fail. [The rig](shedding.md) gives five stores an eighth of a core each.
We had blamed the surge's first second. A trace showed that the worst seconds came later.

**Method.** A trial build counted, for each store and 100 ms, its rounds, writes, repeats, refusals, credits, open writes, queue, band and heap.
The machine's speed swung twofold within seconds, so builds were compared in **pairs**: two labs whose ten stores share one core, under the same load at the same moment, with four more cores each.
That is harsher than the rig. Gaps of under ten points mean little. Each figure is one surge's worst 5 s, as a share of the capacity. Sampling the slow core with `perf` at 1,500 Hz seemed to halve its throughput.

## What each change gained

| Change | Before | After | What showed the need |
|---|---|---|---|
| A batch is resent only after four times the usual wait for its acknowledgement (7399510b) | 78, 63, 129, 64% | 132, 150% | In each slump, credits ran at twice the rate of transfers. Their round trip had passed the fixed time-out of 1 s, and the resends kept it there. These runs were not paired, and had the joined lines too |
| A late lease confirms the reads that came while it lasted (ea65b006) | 47, 82% at 0.5 s | 66, 85% | Past a round trip of 360 ms, a repeat waited as long as a write, and timed out as often. It now waits only for the excess |
| The next log segment is filled at the pace of the present one (02576c2e) | 20 to 30% of the stores' CPU for 2 s | 2% throughout | Memory that the virtual machine's host has not backed costs 2 ms a MiB, against 0.03 |
| Postponed transfers are bounded by their number (885bf14a) | 33 to 102% | 64 to 128% | See below. Paired with no postponing at all, it gave 63, 64 and 102% for 65, 65 and 88% |
| The gate follows one rate, and allows 0.4 s in an overload (885bf14a; tried as 0.45) | 57, 128, 86% | 68, 127, 84% | The slower rate of f76ba68c gained nothing, and is gone. Means rose by 7 to 12 points |
| The backlog is refused without waiting for the band to spread | 50, 48, 66% at 0.5 s | 48, 44, 76% | It removes a rule, and in one trace halved the first seconds' time-outs. The model's storm at 2,000 gateways went from 57 to 73% |
| A band lasts 3 s, and a gateway that hears nothing lets a request through to ask | 84% in the model, at 2,000 gateways and four times the load | over 90% | It also ended the stray failures 3 s after a tenfold storm at 175 hosts. A life of 4 s left one on seed 2 |

Three smaller changes of 885bf14a were not shown to raise the worst 5 s by themselves.

- **Joined lines.** Once a lane was shed, new requests shared one line, which took turns with 51 lines of old ones. So the backlog went first, for callers who had left. Over nine surges the medians were 75% with it and 80% without at 1 s, and 59 and 50% at 0.5 s.
- **The ration of refusals follows the cost served,** since a backlog of writes took 2 s to refuse.
- **A growing queue is an overload once a tenth of its writes are retries.** That is evidence of the callers' patience, and needs nothing from gateways.

## The echo

Postponing transfers by up to 1.5 s (a548a249) let a surge's first seconds run at 15,000 writes a second, twice the capacity. Their credits then came due just as fast, and left callers 1,000 to 2,000.
A store whose gate had shut also seemed to have time, and caught up at threefold speed, at the others' cost.

| Tried | Outcome |
|---|---|
| Falling behind at a quarter of the speed in an overload | The same echo, later: 33% |
| In an overload, falling behind only in a slump | 64 and 51%, for 78 and 102% |
| **As many as are usually taken in 1.5 s, and no catching up while shedding (kept)** | Far flatter. A swing of about 5 s remains |
| Exactly one credit released for each write answered | 66 and 67% at 0.5 s, for 70 and 75% |

Postponing flatters a short surge a little: up to 2 s of its credits are done after it.

## One slow standby

The gate is one for the store, so writes that wait for a slow standby could fill it. One store was stopped for 50 ms in every 54.
With even traffic nothing showed, since a quarter of the writes must then wait 2 s. A large cluster's store has few cells, so we sent over half of one store's writes to those whose standby was slow.

Its healthy cells then had 4,904, 3,233 and 2,973 attempts refused in 12 s. With late standbys left out of the gate (8c5f3295) they had 0, 3,959 and 0.
In the third run before, and the second after, the load on the other stores rose as if the slow one had been failed over, and they were full.

A full store hears late from every standby, so they are left out only while a third of them are prompt. Judged by the last round trip alone, the slow store seemed to blame its own standbys, and shed late. It is now judged by the recent worst.
The price is that nothing sheds for the slow cells until a commit takes 2 s. Their callers time out and are not refused, and they were served 53 to 87% where they had 65%.

## Where it stands

Answers were not checked in these. The first column is three runs of four rigs at once, with eight cores each. The second is one rig of six cores on a busy machine.

| Case | 885bf14a | db257b06 | Aim |
|---|---|---|---|
| A surge, callers of 1 s | 101, 85, 95% | 133, 123, 139% | 85% |
| Callers of 0.5 s | 75, **65, 55**% | 98, 79, **66**% | 70% |
| The reference mix | 178, 115, 144% | 170% | 85% |
| Its failures then went on for | 2.2, **4.8**, 0.8 s | **over 7 s**, with gateways and callers full | 3 s |
| Failures at 80% load; in a burst | none | none; **6**, as the core slowed by a quarter | none |

## Still missed

**Callers who hang up after 0.5 s.** A write takes 0.3 to 0.38 s at half the capacity when the core is slow, so many time out even then, and failures may not end.
A surge is known for one after 0.5 to 1 s. By then callers hang up 20,000 times a second, and their new connections fill the gateways' cores, which keeps them hanging up.

| Tried, in pairs at 0.5 s | With | Without |
|---|---|---|
| Chores only every 250 ms while shedding | 67, 52, 48, 32% | 68, 53, 49, 48% |
| A gate that tightens with the rate of repeats | 92, 83, 94, 81, 91% | 98, 83, 111, 92, 90% |
| The same, and a surge recognised from 1.5 times the capacity | 36, 44% | 43, 34% |
| A gate of 0.5 s in an overload too | 63, 99% | 64, 96% |
| Waiting repeats do not lower the gate | 51, 56% | 43, 79% |
| The least gate counts unused queues, as before 3f838084 | 103%; at 1 s, 75 and 45% | 76%; 66 and 56% |

## A second pass

One build had a switch for each idea. Four rigs of eight cores ran them in rotation, six times each, with no check of the answers. Every rig was offered the load of a capacity of 8,000 a second, and the figures are shares of that.
In the last two rounds the vCPUs waited 93 and 167 s for their host, and callers of 0.5 s filled the gateways' cores.

| Variant | Callers of 0.5 s, % | Of 1 s, % |
|---|---|---|
| As 42abda16 | | 85, 87, 78, 108, 91, 86 |
| **Fewer sweeps of a postponed outbox** (21e27060, kept). The rest have it too | 79, 65, 63, 90, 32, 14 | 96, 94, 71, 108, 98, 75 |
| Hashes far from the band's edge go first | 77, 66, 84, 118, 33, 11 | 90, 88, 82, 106, 77, 87 |
| The gate, its least bound included, shrinks by the share of repeats, to half | 58, 64, 64, 74, 25, 18 | |
| `jerkRoom` of 0.1, not 0.35 | 63, 96, 93, 105, 29, 16 | 76, 97, 95, 109, 93, 90 |

**No variant meets either aim every time.** The stores' core ran fixed work at 0.50 to 0.84 of its reference speed, which moved the figures more than any switch.

- **Sweeps.** Each pulse went through every destination that had a message, and postponing gives nearly all of them one. That was 5% of a store's CPU in a surge. The table cannot resolve so little, but pairs can: capacity went from 2,809 to 2,864, 2,627 to 2,856, 5,320 to 5,648 and 5,722 to 5,815. A third lab shared the core in the first two.
- **The order by hash** was to keep an admitted write's repeat outside the band. Two of its runs stand out, but on a faster core. In pairs it gave 70 and 83% for 67 and 68 at 0.5 s, and 74 and 127% for 97 and 118 at 1 s. The mean over the surge was lower in all four, so it was dropped.
- **The tighter gate** often halved the hang-ups, but lost more by its smaller batches.
- **Less room for jerks** may gain: the store refuses less itself. But in the model a store under a quota then serves 58 to 67%, for 66 to 74%. With no such room, four more tests of the model fail. It was left.
- **Chores put off for up to 210 ms** changed neither capacity nor latency in two pairs each. A profile of the rest is flat. Refusing is about 8% of it.

## What earns its place

| Rule | With | Without | Verdict |
|---|---|---|---|
| The least gate counts only queues in use (3f838084) | 61, 65% at 0.5 s | 52, 57% | Kept. With the three above, it won four pairs of five |
| Waiting repeats lower the gate | 21, 29, 56, 57% | 25, 26, 49, 56% | Kept, since a quarter to a half more callers hang up without it |
| A gate of 0.4 s in an overload | 84, 118, 67, 64% | 82, 98, 81, 60% | Kept, for the same reason |
| The dealer uses no worker that would find no core | A capacity of 2,530; 2,020; 4,609; 4,697 | 2,353; 2,110; 4,484; 4,644 | Kept, narrowly. With [its first three pairs](starved-stores.md) it won six of seven |

All are pairs. In the surges, which were of 2 to 2.5 times the capacity, the gateways' cores were nearly full. [Two other rules](postponing.md#two-rules-less) were removed.

Three rules still choose how much of a store works at once. Crowding says how many cores there are to be had, the dealer how finely the work is divided, and a round how many loops its own work is worth waking.
The other two take their bound from the first. Only the dealer's was measured again, and no merging was tried.
