# A second new standby skips the log

## The problem

A cell's base stays put until its new standby is complete, which can take hours. If that standby was lost, the next had to take all the log since the first failover while the cell was closed.
[Two attempts](bugs/near-in-bytes.md#what-that-left) to start the tail later had ended in `stuck`: once the home's disk is lost too, no complete copy reaches the tail. A spare that follows from the base helped only after a minute, and only with a third site.

## The design

What a tail skips is not lost. Each entry was committed by some pair, and is on both of its disks. So two things are enough.

1. **Those disks keep it.** The record lists the *holders*: the members of each pair that has been replaced since the cell last served. A holder that has a log never starts a tail above the base. Any other store may start at the home's applied position.
2. **The tail can be passed down.** If the home is lost, a holder copies the tail as next home, and gives the plan up, as in a [relay](log-relay.md). It is then a log source whose log begins earlier. That repeats until a complete copy reaches one.

Stores needed no new role and the log no new format. A sender skips only if the stretch is over 4,096 entries or 2 MiB, and sends up to twice that on a guess, so an ordinary failover is as it was.

| Choice | Instead of | Because |
|---|---|---|
| Holders are 64 bits, by id modulo 64 | A list | Records are compared whole, and have a fixed size. A store that shares a holder's bit only loses the right to skip |
| The tail moves down to older logs | Older logs move up to the complete copy | That needs a plan that must never be promoted. The relay was there, and a log source that holds a sealed log's last entry is nearly `later-copy` |
| A holder takes what it missed, and the planner prefers any other store when that is over 16,384 entries | A holder flushes its state and then skips | It would need a flush on demand, and would have to give up its own tail again in a recovery |
| No fetch of the skipped log | A log in two runs | The snapshot fills the gap, and an open cell's spare still follows from the base |

A record that an earlier release promoted lists no holders, so its next plan counts every store as one.

## The model

`-skip` adds both steps. Each of four rules is needed: `holders-keep`, `chain`, `chain-covers` and `chain-lease`.

- **Foreseen:** a plan waits only for its own source's promise. So the tail's own store must have waited its promise out before another may stand in for it. Walks never found that; a search from the opening `skipped-relayed` did in 4,187 states, and with the rule it ends after 3.1 million.
- **Guessed wrong:** that the present pair must be holders too. No walk needed it, since a member that lacks a committed entry is the one bad disk.
- **A fault of the model,** in the first walks with both disputes and damage. A home that lost its state forgot how far it had committed, and dropped a committed entry as refused. The code remembers.

With the simulator's limits shrunk as in `small-limits`, 3,050 seeds of four kinds started 330 tails above the base, and none failed.

## On real processes

A lab had two stores a site, links of 12 Mbit/s, and one cell with 450,000 entries that took about 2,500 more a second. Its standby and spare were killed, and 15 s later the new standby. Each ran once.

| | Before | After |
|---|---|---|
| From the second `isolated` to `open` | 3.07 s, a fifth of the time since the first | 0.28 s |

Then the home's folder was deleted. The cell waited until both lost standbys were back, and opened 0.8 s after its first plan. The check passed on 80,000 acknowledged writes.

## What it costs

The skipped log is on the home and the lost standby until the snapshot ends, or a spare has caught up. If that standby's disk is gone for good and the home's then goes too, it is lost. That is two bad disks of one pair, which was never covered, but the window was
only as long as sending the log took. And while the home is merely away, the cell now needs the lost standby back as well as a complete copy.

The standby now [takes that log](bugs/skipped-log-on-one-disk.md) as soon as the cell is open.

With three sites of one store each, the only next standby is often a holder, which may now skip [if it is complete](bugs/second-standby-on-three-sites.md).

**Tests.** `TestSecondNewStandbyNeedNotTakeAllSinceTheFirstFailover`, `TestAMemberOfAnEarlierPairSkipsOnlyOnceItsStateHasItsLog`, `TestALogThatStandbysSkippedIsPassedDownWhenTheHomesDiskIsLost`, and a mutant for each rule.
