# Three to nine sites

**Problem.** One constant meant both sites and votes, and most companies have three sites.

**Design.** There are always five members, at most two in a site, so Raft's membership and the founding rules stand. The detector and a gateway's readiness count the members at the sites that they hear.
A site's id is its place in the list, sets of sites are bit masks, and the cores allow gaps, so a site can [leave](changing-sites.md) without its id's being used again. That allows 63 ids in a cluster's life.
With five sites, 269 simulated runs were the same before and after that parting, event for event.

The first placement multiplies offsets modulo the count, which needs a prime. Other counts rotate them. A lost site's homes still fall evenly, and its standbys less so, which cost a quarter as much.

**The slowest cell's outage,** with each site cut in turn:

| Sites | `BenchmarkOutage`, worst | `bench --cut each --rate 1000 --probe-every 500ms`, on four cores of a busy machine |
|---|---|---|
| 3 | 383 ms | 0.59 to 0.62 s |
| 4 | 457 | |
| 5 | 517 | 0.68 to 0.70 |
| 7 | 522 | 0.70 to 0.81 |
| 9 | 500 | |

No request failed at a surviving site, and each check passed. The sparse probes add to the lab's figures. Three sites are quicker because they are the three nearest.

## What was guessed wrong

- **A site with no member and one store cost 0.9 s.** A site with one stream got a lone store's 600 ms. It now gets a site's 150 if it never had more processes. In ten simulated minutes with 2% loss, two such sites raised single members' suspicions from 14 to 99, and there was no false verdict.
- **Reaching the sites of three members does not make a gateway ready.** One of 857 lasting faults, on nine sites, left a gateway two relays from the quorum and three from some homes. Five sites cannot make so long a chain. Sites that take two relays no longer count.
- **Both members of a lost site cannot be replaced at once.** If the old two are only cut off, they and one member without the new file are a quorum, while the new two found a history with the rest. `spec/founding/move.go` shows it, and `init` moves one in a run.

## What three sites give up

- Two leaps may share only one site. A lost disk there once let an epoch be [reserved twice](bugs/emptied-store-as-witness.md). The second leap now waits instead.
- A member that has just come back from a long cut gives others 3 s to connect. Five sites have three accusers without it, and three may not. In the drill `three-sites`, a cut 0.8 s after a heal took 3.6 s to mend, against 0.5 s. Such members [now second the others](bugs/loss-just-after-a-return.md).
- With a site away, a store's death sends all its cells to its neighbour at once, tail first. Writes resumed in 2.1 to 2.5 s, and once in 8.4 s beside another drill on the same cores, though the controller had opened every cell within a second.

## Five sites stay as they were

Labs of 37f6551 and of this code, with one and three stores a site, gave every node the same id and every cell the same three stores. `place/released_test.go` pins both the placement and the cells of ids to sums that 37f6551 made.
