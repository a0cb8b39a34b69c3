# Rollouts

## The problem

An operator's trial of b12e7723 gave a build whose main write panics all 52 of a store's cells, and 19% of requests failed. A loop of restarts took 39 to 99 s for each store, and 7 minutes for 15 nodes.

## Where the time went

One store of an idle lab of five, by the findings of `status`: 1.0 s to hand its cells over, 0.1 s to start, 3 s of probation, **27 s of failback** (102 cells at 4 a second), and 1.1 s for `--safe-to-restart` to have fresh word.

So the time was the failback's pace, which is set for moves that nobody waits for. `site restore` now also asks for the cells that a restart has displaced, which then move at an operator's 10 a second. The rollout sends it once the store has caught up.
The cost is that those moves no longer give way to callers. A leader on b12e7723 takes the request and changes nothing, so the members go second, and only the canary returns at the old pace.

Not waiting for the failback at all would be quicker. But the next store's shutdown would then hand the last one a hundred cold cells at once, and a program would never be judged as a home.

## Confining the canary

The first upgrade begins under the old controller, and nothing new may be written before `finalize`. So the rollout is a client, and asks only for changes that b12e7723 knows.

| Design | Why not, or why |
|---|---|
| A rollout as state in Raft | It cannot be written at version 1, which is where it is first needed. |
| Members first, with a new meaning for some hold | The controller would run the new program before any cell had, and going back to the release would need a second design. |
| Evacuate the site, and move the canary cells in | A move to an evacuated site is refused. |
| One hold on all cells | It has no exceptions, and stops every repair. |
| Move each other cell away, and back | It pins them, and loses the operators' own pins. |
| **A hold on each cell that would go back** | Chosen. The store hands its cells over as it stops, and only the canary cells fail back. One cell can be let go when it needs a new spare. |

A hundred holds first took 12 s, and 20 s under load, as the client asked all five members for their status before each. Now it asks only the leader, and one hold of the site covers the restart while the others are placed. The canary cells are on the new program after 8 s, where they were after 22.

With two standbys a held cell stays on two sites. So only the canary's 52 homes are held, and not its 153 cells, at the price that it is a standby of the rest.

Holds expire, so a store that is known to be bad and cannot be undone has its site evacuated.

## One at a time, and going on

A lock on the record refuses a second run on the same machine, and ends with the process. Other machines see a hold: the rollout always has one, and moves it to a cell that has no need to move. A lease would have filled the operators' record with renewals, and made a rerun wait.
Commands outlive a killed rollout, so they share a second lock, which the next run waits for.

## What counts as worse

The first version compared the cluster's share of failures with that of the minute before. It caught the bad build, but four cells' writes are 0.3% of the requests, and in the model one hot account's refusals hid them. Gateways now report failures by cell.
Those on b12e7723 do not, so that one upgrade has the cruder test. Stores' own counts were no use: an appkit panic is a stored result, which a store takes for an answer.

Requests must fail in five different seconds, and a node must go down twice more than any on the old program, or [three times](soak.md#the-rollout) once it has passed its wave. Seconds in which anything else is down or strained do not count.

## Results

One run each, on a lab of five sites with one store and one gateway, and 20,000 accounts. The nodes and the generator shared three cores of a busy machine, on which the generator kept time up to about 20,000 requests/s. The load followed `/readyz`, except in the first row.

| Run | Requests/s | Took | Failed |
|---|---|---|---|
| The same program, no baking | 12,000 | 148 s | 136 of 1,872,059, all at a stopped gateway that the load still used |
| The same, while the machine was busier and a third of the requests left late | 12,000 | 191 s | 0 of 2,385,463 |
| From b12e7723, no baking | 6,000 | 172 s | 0 of 1,078,830 |
| Two standbys, beside two other labs | 300 | 230 s | 0 of 72,268 |
| Every write panics, from b12e7723, with four named canary cells | 300 | stopped after 29 s | 22 |
| The same from this program, with two standbys | 300 | stopped after 27 s | 12 |

A store takes 18 s: 1 to stop, 5 for its probation and to load its accounts, and 12 for the moves. A member takes 2 s, and a wave of gateways 7, of which 2 are the drain and 4 the age of their reports.
A lab with regions on three sites, two stores to a site and routers went through a kill in mid-command, a SIGTERM, two refused rollouts and another store's death in 4 minutes, and one node had the command twice.

On a quiet machine of 32 cores, 15b5c0db ran twice with 200,000 accounts and `--bake 0s`. Each site's three nodes shared two cores, and the proxies and four generators had others.
Six-second steps up to 130,000 requests/s failed nothing, and the ramp ended there. So the load, 78,000, is 60% of a rate that the lab carries, and less of its capacity.

| Took | Failed |
|---|---|
| 195 s | 0 of 15,738,742 |
| 182 s | 0 of 14,758,750 |

**That misses three minutes.** A store took 24 to 28 s here and the canary 33, of which the moves are about 17. The five gateways took 37 s, and the members 13.

## Bad programs on real processes

One binary was given a flaw at a time, and rolled out on labs at 300 requests/s. Those that exit at once, exit after 14 s or freeze as a store were undone with no failed request, as was one that exits at once as a member.
One whose `Parse` panics was undone at the first gateway, after 785 failures. Without `--undo`, on three sites, the canary's site was evacuated. These went wrong:

| Flaw | What happened | Now |
|---|---|---|
| Members exit after 14 s | All five had it within 10 s. The controller was gone, and the rollout waited for it for ever | The first member bakes. With no leader for `--timeout`, and most members new, they are undone together. Two earlier nodes that stay down also end it |
| Writes panic, while another store is strained | Strain voided the evidence but not the bake's clock, so in the model every node got the program. A noisy disk was strain enough to hide 278 failures in a lab | The canary does not pass while its cells fail more than the rest, and is undone after `--timeout` of that |
| The command does nothing | "Done in 1m0s" | A store's homes must have new epochs |
| A store takes no entries | It waited for ever, with cells short of a copy | Undone once no copy has got further for `--timeout`. A bound on the whole wait would condemn a large store |
| Each write takes 300 ms | It passed the canary, and then could not keep its cells | The canary must be well for as long as it has been behind, or without its cells. Only the model has run this |

An operator's machine that cannot reach the members for `--timeout` also sets off their undo. That costs a rollout, where waiting may cost every failover.

A killed rollout's holds never stopped a failover, and `cells_unprotected` showed what they did stop: up to 102 cells got no new spare, nor another standby for one that stalled, for an hour.
Shorter holds would have let an unproven program have every cell, and no release has a field to mark a hold with. So the controller knows them by their owner's name, and lets such a cell replace a copy while it keeps its pair.

The model's tests took 40 s on a busy disk, with little of it on a core. They now save the record without a sync, and run side by side.

## Left

- 25 stores and 2,000 gateways make 22 waves, but no cluster of that size has run them.
- A program that answers wrongly passes, as does one that is slower but keeps up, or that no request reaches. Gateways report no times by cell.
- Falls are counted within a wave, so a program that crashes only every few minutes may pass. Over a whole rollout, machines' own faults would condemn a good one.
- A command that does nothing is seen only at stores.
- A rollout that is killed while no member runs cannot go on until some are started by hand.
- The first gateway serves every cell, so a bug there touches its share of all callers.

## The rules in full

- The waves are one store with its canary cells, then the members one by one, then the other stores a site at a time, and then routers and gateways, up to an eighth at once. Each waits until the cells are back from the last.
- **It stops and undoes** if a command fails, a call is quarantined, messages stall, a node of the wave goes down twice or an earlier one three times, or for five seconds the requests to the upgraded cells fail at more than twice their earlier rate, and twice that of the other cells. It also does if for `--timeout` (2 minutes) its wave or two earlier nodes stay down, the new members have no leader, or a store does not restart, catch up any further, or keep up with its work. It cannot see answers that are wrong, or slower from a store that keeps up, and needs traffic to see failed ones. If it cannot undo a bad store, it evacuates that site until the next rollout.
- Its progress is in `rollout.json`, beside `cluster.yaml`. Its holds refuse a second rollout, with exit status 3, and keep cells from the canary. Those cells still fail over, and replace a lost copy unless the leader is on b12e7723.
