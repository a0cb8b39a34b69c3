# Overload that fed on failovers

[Runs past the aim](where-the-time-goes.md#past-the-aim) and a tester's slow site left three hard cases. No controller was added for them: each was a rule that asked the wrong question.

## A store that waited 25 s for relief

**Cause.** A store was [overtaxed](overtaxed-stores.md) only while over half of the others were under 70% busy. The median host was at 72%. The samples show the verdict coming just as the thirteenth fell beneath that line. The store's four usual partners had been under 70% all along.

Now most stores need only keep up, and each store that would take a role must be under 70%, as before. These figures are from the tests' model, which sees a store's work a second late.

| Seconds of shedding | Median machine at 40% | At 75%, with the partners at 40 |
|---|---|---|
| Before | 4 | 30, to the end |
| Most need only keep up; a verdict in 1.5 s, not 2; no wait for the next sample of load | 4 | not run |
| And relief has no pace, but for four moves at once | 3 | 3 |

If the partners are full too, nothing moves. Real stores that are seconds behind [hand over more slowly](overtaxed-stores.md#what-is-left) than the model's, and [at full size one was never relieved](where-the-time-goes.md#again-with-events-fair-shares-and-the-quarantine).

## The collapse began before the loss

At 600,000 transfers a second, goodput had fallen to 378,000 three seconds *before* the site was frozen. The first `store_stalled` came before it too.
Every store's log reached its limit of 1 GiB in those seconds, for the first time. The store that stalled first had the longest log, and was about 5 s past the size at which [further flushers](bugs/log-outgrows-limit-under-pressure.md#it-came-back) start.
Fourteen start at once. That suits flushes that wait for a disk. On a full machine they compute, and outnumber the loops.

We guessed wrong twice first. Applying does wait for full buffers, but at 6 GiB, which they never neared. And a storm with a frozen site, on warm or cold accounts, moved no other cell while the log was short.
The samples of the stalls themselves were not kept, so the cause at full size is inferred.

Five stores on two cores then took 24,000 transfers a second, with `--log-mib 64` and no fault. The machine had other work.

| Further flushers | Worst second | Longest standby lag, s | Cells failed over | Mean from 20 to 40 s |
|---|---|---|---|---|
| All at once, as before | 1,500; 1,400 | 4.1; 5.4 | 14; 103 | 18,600; 18,500 |
| **Gradually** | 8,800; 6,600 | 2.3; 3.5 | 0; 0 | 18,600; 16,000 |
| None | 4,000 | 2.2 | 0 | 10,700, from 18 to 36 s |
| Gradually, but all by the end of the slack | 1,900 | 4.8 | 0 | not run so long |

The first two rows alternated, and the others are single earlier runs. Three earlier runs of the first row failed over 132, 44 and 0 cells. A store there has five times the copies, so small flushes cost far more than at full size.

So on a full machine their number now grows with the square of the log's way to its ceiling. A slow disk with idle cores gets them all at once, as before. **The cost** is a longer log, and no gain in mean goodput, or a small loss: the flushes take what they take.

**No better store.** A store whose work had waited 2 s was failed over to any whose own had not waited 1 s, however full. It now keeps its cells if it fills its machine and the next pair has no room, until it counts as stopped, at 8 s or more.
So one stuck worker in a full cluster costs 8 s, where it cost 2. Asking whether there was a storm was rejected: a hung disk makes its partners shed, and so makes one.

**Planned moves were left alone.** Of 101 failbacks, 64 went to the returning site, which had lost its work. The other 37 undid the needless failovers. Barring a full machine would also stop every failback where stores share one.

## A slow site

A path was late only from 750 ms. Now a round trip of 300 ms counts too, with the syncs of a disk that stands out. The spares' round trips then keep the verdict alive.
One store in each site took 500 writes a second. These are single runs, with writes' p99 at the sound sites, which is 190 to 200 ms with no fault.

| Fault at one site | Before: its pairs; p99 | After |
|---|---|---|
| 500 ms added | 102; 1,132 | 0; 194 |
| Syncs of 200 ms | 102; 979, by the tester | 0; 202 |
| 5% loss | 102; 736, by the tester | **102; 543 to 670** |

`status --check` passes, as it does with a dead site: callers are served. `status` shows the risk `store_remote`.

We first lowered the bound on every delay of a pair. A slow disk then lost its cells and got them back, since a spare answers probes without a sync. And by argument, disks that are all slow would have looked late beside the idle cells.

### Still open

- **Loss of 5%** delays under a third of the answers, so no path is proven late. [Two measures of the tail](#measuring-the-tail) were tried, and neither was kept. A higher quantile at the leader is the first of them.
  `TestASiteWhoseLinksLosePacketsSlowsNoWriteAtTheOthers` shows it in the simulator, where a lost message comes a round trip late. Over six seeds the slowest write goes from 190 ms to 320 to 380, and the site keeps its 24 pairs. With the site cut off instead, the test passes.
- **A gateway at a slow site stayed ready.** That is [mended](slow-site-readiness.md).

### Measuring the tail

An answer counted as held up if it took 100 ms longer than was usual on its path. These are the shares of such answers in labs of five stores, which ran together on four cores for 35 to 40 s each.

| Who counts | The paths of a site with 5% loss: 2,000 requests/s; 50 | The other paths | Every path at 2% loss and 20 ms of jitter |
|---|---|---|---|
| The leader, from the round trips in beats | 1.2 to 2.0%; 0.5 to 1.0 | 0.0 | 0.0 to 0.6 |
| The home, over each follower's last 32 answers | 2.2 to 12%; 1.2 to 8.6 | 0.0 to 0.1 | 0.1 to 8.4 |

A beat has only the latest round trip, and the last answer of a burst that a loss held back is the least late. So the leader sees next to nothing, and one pause of 300 ms would show as much.
The home's count tells the site apart, but needs a field in the beat. By argument, one pause also keeps it as high for 32 answers, which outlasts the 5 s in which a path is given up. And loss everywhere gives the longest paths as much, 11 times the lower quartile.
The next thing to try is for the home to say only whether an answer was held up in the last second, and for the leader to ask that of a third of 20 s, while most paths have none.

In two of the eight runs with that loss, 13 and 24 cells failed over as `link_cut`, and began to go back within 2 s.
