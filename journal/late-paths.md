# A pair that limps

## The problem, and its cause

Behind a link of 20 kbit/s, four cells [answered almost no caller for 30 s](lasting-faults.md#a-pair-that-limps). We guessed that their lag hovered about the threshold of 2 s. That was wrong.
The run's record showed their writes taking a steady 2.2 s. The lab's thin link has a queue of one second, and a write crosses it twice: as the request, and as the standby's answer.
The home sees only the second crossing. At 100 kbit/s the oldest write of any of 102 cells was 1,054 ms old, and **no cell moved at all.**

So the fault was no rare edge. It was every rate that fills the queue without starving connections, and 20 kbit/s was in that band probably because the site had four homes left.
The simulator had missed it because its thin link lost what it could not queue, its callers waited 5 s, and one gateway's success was enough. `link-rates` has none of the three.

## The design

| Option | |
|---|---|
| Only lower the threshold | Not built. One prompt report, or one change of standby, would still erase the case against a pair |
| The share of writes that commit in time | Not built. It needs a new report, and says nothing of idle cells or of writes that never arrive |
| Gateways report their latency | Not built. It is the true measure, but there are 2,000 of them, and some are behind the bad link |
| **The share of time in which a path is late** | Uses the reports that there are |

Any rule has an edge. This one is at 750 ms, where a write that crosses twice is still of use, and at a third of the time. The evidence belongs to two stores, so it outlasts a cell's moves.
Spares give it as standbys do, so a site is judged however few pairs it has left. That replaced two rules on spares. A slow disk now counts too: with 700 ms added to each sync,
a store's cells left in 5.9 s. Before, they stayed, at a p99 of 1.5 s.

## Results

One site's links were limited, while the other sites sent 250 deposits a second that waited 2 s. Each figure is the last failure, in seconds, inward and then both ways. Each is one run of 24 to 32 s,
on seven cores of a crowded machine. "Lasts" is failures to the end, with the cells still in place. Those marked * ran before the last change or two under "guessed wrong".

| kbit/s | Before, 2 stores a site | 1 store | 2 stores | 8 stores |
|---|---|---|---|---|
| 5 | | 5.4, 2.4* | 5.9, 0.2* | 7.4, 0 |
| 20 | 7.5, 0 | 6.3, 0* | 8.9, 0* | 5.8, 16.2 |
| 100 | **lasts**, 7.4 | 7.9, 13.5* | 7.1, 16.0 | 4.6, 14.9 |
| 200 | **lasts**, 8.1 | 11.3, 8.9* | 4.6, 16.4 | |
| 300 | **lasts, lasts** | 7.4, 9.8 | 5.9, 7.3 | 5.8, 7.7 |
| 500 | **lasts, lasts** | 19.2, **lasts** (15 failed of about 6,000) | 9.3, 10.2 | 5.4, 7.0 |
| 1,000 or 3,000 | none failed | none* | none* | none |

The times near 15 s are those of a store that looks full: a thin link makes it strained, and other labs kept the machine over 70% busy. In the simulator, `link-rates` failed in 14 of 89 cases before, and in none of 97 after, where the slowest took 10.4 s.

## One table of probations

A store's deaths, its slowness, cut links and pairs' setbacks had four memories, on two clocks and three schedules. They are now one table (`penalty.go`), with one clock and two terms:
3 s for a fault whose end can be seen, and 24 s for one that shows only under work. Both double. Dead ends stay apart, since each is a fact about two logs of one cell, and goes when the cell opens.

## What failed or was guessed wrong

- **Counting spares across cut links** would take every cell from a site with two cuts, and made failback after a heal wait 6 s and not 3. Cuts now only help to say which end is at fault.
  We blamed a failure of `partial-cuts` on this, in db261e1, and probably wrongly: that site was not joined, and would have lost its cells anyway. See below.
- **A probation only for the path that was proven.** A thin link is well once its cells have left, so they came back after a few seconds. Every path that told against the store now gets one, late at that instant or not.
- **Filling a full store's bucket slowly, and draining it at the usual rate,** raised the edge from a third of the time to 60%.

## Left open

- A link that only just carries its load can stay in use. At 500 kbit/s both ways and one store a site, 15 and 70 of about 6,000 callers gave up, and nothing moved. At 450 the cells left, in up to 21 s.
  That is the rule's chosen edge, and the cells go on taking writes. It has no expected failure, since the trace `lag` demands that a path which is late a quarter of the time keeps its cells.
- A leader behind the thin link may move the cells and then step down. Its successor has none of its probations, and sends up to 25 cells back, which limp for 5 to 10 s before they leave again. [That is fixed](bugs/verdicts-start-afresh.md).
- Each try of a link that is still thin costs some cells a few seconds: after 24 s, then 48, and so on.
- Under `partial-cuts` about a hundred cells take a standby tail first. On a crowded machine a store then fetched only one or two snapshots a second, of 10 KB each. Twice, a home was killed 7 to 13 s later,
  before its standby had one, and every other whole copy was across a cut. That cell waited for the heal, as [the guarantees](../docs/guarantees.md#when-a-cell-waits) allow. [Such copies now overlap](copying.md#many-tiny-copies).
