# Failing over while a partial fault lasts

## The problem

The controller judged by signs of life: three accusers made a store dead, and a standby that answered probes was well. Four faults
on real processes each left three sites sound, and still stopped cells for as long as they lasted.

| Fault | Cause | Stopped |
|---|---|---|
| Cuts c-e, c-b, d-a, d-e, d-b, and then a store's death | The leader had a quorum, but heard only one other accuser | 108 cells |
| Nine one-way cuts | Cells were moved onto two sites that reached each other, and that TCP then cut off | 29 cells |
| One site loses packets over 8,500 bytes | Probes passed and entries did not. Lag counted only committed entries | 45 cells |
| Packets over 1,400 bytes are lost on the way to the leader | Raft's heartbeats passed and the stores' beats did not | 103 cells |

## Why the simulator missed them

It demanded writes after all faults had ended, or under one fault at one site. Its messages had no size and no connection, so a link
treated a probe and an entry alike. And its one-way cuts stayed one-way. Even with the new check, the second fault did not show until
a one-way cut also stopped the other way a few seconds later, as it does to TCP.

## The design

Any leader's quorum shares a member with any three members that reach each other. So with one hop of relaying, **every possible leader can
know all about every site that the promise covers.** Nobody needs to elect a better-placed leader, or to count accusers more cleverly.
Four things follow, and a fifth catches what links between sites do not explain.

1. Members pass on the views that another is missing, so the leader knows the links of the sites that matter.
2. A plan keeps to *joined* sites, so no move takes a cell out of the promise.
3. A store whose beats keep coming is not dead, however many accuse it.
4. A leader that knows less than three other members, or commits nothing, has a fault of its own, and steps down.
5. A pair is judged by its delay: the age of its oldest uncommitted write, or of a probe.

## What each part gains

One case in 53 of `TestLasting`, at `d752282` with one part switched off. The first row is the controller before these changes, under
an earlier form of the check that demanded a write through only one gateway.

| Controller | Failures in 377 one-way sets | Worst of the rest | Failures in 94 bad paths |
|---|---|---|---|
| Before | 4 | 11.9 s | 28 |
| All parts | 0 | 5.2 s | 0 |
| Views not passed on | 1 | 7.6 s | |
| Joined sites not preferred | 4 | 5.2 s | |
| Accusers outweigh beats | 0 | 5.2 s | |
| Pairs not judged by delay | | | 23 |
| The leader never steps down | | | 0 |

Two parts gain nothing in that sample. Without the fourth, the deaf leader on real processes still stops 103 cells. The third frees
cells that the promise does not cover, as in the last part of the trace `partial_cuts`.

A whole site's loss is no slower. `BenchmarkOutage`, median of 100 simulated cuts: 435 ms before and 432 ms after for a follower's site,
479 and 478 ms for the leader's. On a sound network no view is passed on, and stores send no more messages than before.

On real processes in network namespaces, with writes 2 s apart, the longest time without one is now 6.6 s under the third fault and 3.4 s
under the fourth. With every link of the lab held to 1 Mbit/s, an import of 150,000 accounts moved no cell and took 27 s. Before, it
gave up after 64 s, since nothing stopped a home from queueing more behind writes that were already too old.

## What failed or was guessed wrong

- **Judging by a commit that stands still.** It cannot be mistaken for overload, but on a thin link commits move steadily, 4 s late.
  Four of 135 cases stuck. The delay itself is judged now, and overload is told apart by shedding and by comparison.
- **Moving only the pairs that lag.** On real processes 7 cells still stopped. Their home had the bad link, so the large requests never
  reached it and its pairs looked well. A store that lags with two sites now loses all its cells. A drill then found the same with a
  store whose pairs had been given up as cut links, in two runs of four: hence the rule on silent spares.
- **Blaming any store that failed with two others.** With two bad sites that is every store, and then no plan is sound.
  Blame now goes to the end that has failed with more sites.
- **Stepping down for one follower that sees more.** A site that hears all and can hardly speak sees more than any leader can, so each
  stepped down in turn, and forgot its setbacks. It takes three now.
- **An older fault.** In 2 of the 5,120 two-way cases nobody was elected: two members each took themselves for the heir, and their
  fixed waits kept them splitting the vote. The wait after a vote is now random.

## A thin link at a site of many stores

With eight stores a site, `lab limit e --kbit 8 --inward` left 29 cells without a write for over 30 s, their homes still at e. There were two causes.

- **Blame was kept by store.** Each store had too few lagging partners to be found at fault, so it stayed a home and got another standby
  across the same link. Now a link counts as slow once two stores at each end have had delays on it (with one at either end, that store
  may be the cause), and the rule that shares blame among stores shares it among sites too. Plans that merely took too long are not
  pooled, as overload causes those.
- **An open cell seemed to have no sound plan.** That new standby had only a tail, and no snapshot got through. A pair that may yet work is
  given up only for a sound plan, and a plan from a tail needed the standby's report from after a seal that nobody had made. So the only
  plan in sight kept the bad home, and the cell stayed for as long as the fault. The tail's start is now taken from the open epoch's
  report. It is only a hint: the next home checks for itself.

| Controller | Failures in 15 cases of `thin-sites` (one in 53) | Worst of the rest | Trace `thin_site` |
|---|---|---|---|
| Before | 9 | 8.2 s | half of a site's homes stay; the open cell stays |
| Pooling alone | 0 | 7.9 s | |
| Both | 0 | 7.9 s | all leave |

In the same lab, on a crowded machine, 18 limits of 8 to 15 kbit/s now left no cell late. The slowest cell took 23.4 s, and in four more
limits 12 to 23 s. Where members see two of the site's links as cut, the first move may keep the home, since a cut is no evidence of lag.
In both runs of 23 s most cells had left at once, and the last moved 20 s or more later. Probably too few pairs remained to pool,
but that is not proven, and the margin is small.

The simulator had missed it for three reasons. Its 60 cells all sat on the first two stores of a site, so each store had partners everywhere.
Its thin link was one queue, in which all pairs lag at once or fall silent, and a silent pair is sealed at once. And a request that got through
in 4 s, if need be by a detour, counted as a success, where real connections starve. Five models with rates and shares showed nothing;
`thin-sites` states the effects instead: a delay for each connection, no requests, no snapshots.

The verdicts on links and sites are derived from the setbacks, so they add no memory. They remove none either: the other four
(store and link probation, slowness, dead ends) rest on other evidence and run on other clocks.

## Only reasoned about

- Padding beats to the size of work would turn lost large packets into plain silence. It adds traffic for every store, and does
  nothing for a thin link or a dead connection.
- Declaring a store dead only when nobody hears it would wait for the farthest member in every failover.

## Left open

The controller learns nothing from gateways. If large requests to a home are lost while all its entries and its partners' stay small,
no cell moves. A new leader also starts with no setbacks, and may try a bad store again. Since then, [gateways go round a bad path](bugs/thin-path.md), and [setbacks outlast a leader](bugs/verdicts-start-afresh.md).

## A pair that limps

An outside check of 96ac8bf, on a busy machine with two stores a site, ran `lab limit b --kbit 20 --inward`. Four cells kept their home at b and answered no probe within its 2 s for 30 s.
Each acknowledged 2 to 8 writes, in 2.0 to 4.6 s, and gave about 55 a 504. Three moves changed only the standby, and then nothing moved until the heal.
We guessed that the lag hovered about `minLag`. [It was half of that](late-paths.md), and the rule has been replaced.
