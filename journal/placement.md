# Where cells belong, and how they get there

The first placement, the steps and the pace are as below. Quotas, commands that edit the table and the rule for evening out were
replaced by [one planner](planner.md).

## The problem

A lost site's cells must fall evenly on the other four, or one survivor takes twice its load at the worst moment.
Afterwards, and whenever an operator adds or drains a store, cells must reach their places with little copying, at three
sites throughout, and without showing in the 99th percentile.

The numbers here are from the traces in `internal/controller/failover/testdata`, which run the real controller logic against
puppet stores in simulated time. A puppet copies a cell in 1 s. The rejected options were reasoned about, not built.

## Sites by formula, stores by quota

- Hashing cells onto stores needs no state, but with only 256 cells its shares vary by about a seventh between sites,
  and far more between stores.
- A solver over all stores could weigh sites by size, but a lost large site would then overload the small ones.
- Chosen: a formula gives each cell its sites, and every run of 20 cells has each ordered pair of sites once in each
  pair of roles. Within a site, a cell keeps its store up to an even share. Tests show every role even to within one
  cell, and that adding a store to a site of 1 to 20 copies cells to the new store only.

The formula ignores round trips, which the configuration does not know. Pairs that avoid the longest link would shorten
the slowest write and the slowest failover, at the price of that evenness: see [the outage](outage.md).

## One wanted placement, one way to reach it

Failback, move, drain, add and rebalance could each be a job with stored progress. Instead they all edit one table, and
the leader compares each record with it and takes the next step. There is no job to resume after a crash, and `stop`
only has to copy the records into the table.

A record has one spare, so a new store can come in only by displacing it. To move a home within its site, the short way
is to make the new store the spare and switch. That leaves the cell at two sites meanwhile, and copies it twice, since
the displaced spare must be rebuilt. The chosen way first switches the outgoing store to be the spare, then replaces it,
then switches back. It costs a second pause, and makes one copy: adding a second store to a site took 102 switches and
76 copies, in 24 s.

An evacuation does not edit the table. It puts the site last in each cell's order, so its stores become spares. That
took 103 switches, no copies and 11 s, and restoring the site needs no copies either. The price is that the cells' third
copies stay at the evacuated site, until it has been down for a minute.

## Pace

A switch holds one cell's requests for about 0.3 s. Eight at a time would finish a site in about 10 s, but hold 1% to 3%
of all requests, which sets the 99th percentile. One every 250 ms holds about 0.5%, and returned 103 cells in 26 s. That
pace is from this arithmetic; the effect on latency was not measured here.

With 2,000 gateways on small machines that pace was 12 pushes a second to each, and lifted the stores' hosts from 73% to 88% busy. So moves now
start four together, once a second, which holds the same share of requests. A group is of moves to the same two sites, so that they end together,
and `serving` waits for the cells that opened last. In one lab run each, with 15 stores at 6,000 requests/s, a site's return took 98 entries
instead of 296. It ended after 26 s instead of 29, no request failed, and a typical second's p99 was about 181 ms against 177.

Evening out stays one at a time. In groups it overshot, and the trace `pile_up` made 169 such moves instead of 98.

## What the traces caught

When two sites returned after more than a minute, four cells replaced the spare that had just come back, because their
homes still reported it as long silent. A home's word against a spare now counts only once that store is past its
probation.

## Homes that pile up

Failback waits for probation, and failovers do not. So while sites flap, homes only ever move towards the site that stays up: in one
run of some 90 faults it gathered 226. The trace `pile_up` cuts four sites seven times each.

| Homes 30 s after the last flap | a | b | c | d | e |
|---|---|---|---|---|---|
| Before, and unchanged 30 s later | 26 | 0 | 115 | 0 | 115 |
| Now, reached 11 s after the last flap | 67 | 51 | 69 | 0 | 69 |

- Choosing the next home by load during a failover was rejected: any home but the witness must first copy its log, which is a round
  trip more for every cell.
- Capping probation would send cells back to a site that is still flapping, and each return costs them an outage.
- A wanted placement over the trusted sites alone would change with each verdict, and copy cells each time.
- Chosen: a home changes places with its standby. That needs no probation, because a write needs both anyway, and so the cell is no
  more exposed than it was. A trusted spare is preferred, as that takes the crowded site out of the pair. Only cells away from their
  wanted home move, so this never fights a failback or an operator.

The first version started at once, and after a plain restart it moved cells to the restarted store within its first 3 s of
probation. It now waits until a cell has served for 5 s. It pays in moves: the trace's return took 275 instead of 214. It does not
even out *pairs*: `e` is still in 154, and `d`, on probation and in none, is home to none.

## A planned move needs the controller twice

A move seals the old pair in one Raft entry and names the new pair in a second. If the quorum is lost between them the cell stays
closed, which the drill `no-controller-midway` shows. These ways round it were reasoned about, and none was built:

| Option | Why not |
|---|---|
| The old pair reopens after a time-out | The second entry may have been committed and heard only by the new pair. If the old home is in neither new role, or has not heard, there are two writers. |
| The stores finish the move, on records that the first entry reserves | Sound, but a leader that then gives the plan up cannot know which pair is live, and needs a sealed member of *both*. Losing the stores of one pair in mid-move would then stop a cell that survives today, and stores fail more often than three sites' members do. |
| Start moves only while all five members are up | It does nothing when they die together, and stops all evening out while a site is lost. |

So the guarantees state the limit, and how to avoid it in planned work.

## The pace of moves

- Failback and balance move 4 cells a second. An operator's move starts at once, at 10 a second and 4 together. Relief of an overtaxed store moves 4 together, and a store's shutdown all its cells. Each store fills 4 new spares at a time. A disk counts as full after 10 s.
- A planned move switches only when the next pair is up to date and, unless it relieves an overtaxed store, has the accounts in memory.
- Nothing moves for balance in a full cluster, and only an overtaxed store's cells during a site's loss or a storm.
- With two standbys, a cell widens again by a planned move (`standbys`), 10 cells a second and ahead of failback. That waits for any probation, and an operator's hold stops it. A new leader measures load afresh.
