# Seeds, mutants and drills on the confirmed code

Seeds and mutants ran on f459698f, and drills on 6e4cd2cc. Those differ in one threshold of the store's loop. The [testers' records](testers.md), the [old reproductions](reproductions.md) and the [upgrades](upgrade.md) have their own entries.

## Seeds

`TestSeeds` passed 50,000 fresh seeds, from 91,000,000. The other families ran only their usual seeds.

## Mutants

**All 199 were caught,** the wallet's 29 each by its own rule. But `mutate -seeds 1000` finished only eight in eleven minutes, on a dozen spare cores. It runs every family and every long test for each mutant, to fill both columns of its table.
So we used its `-overlay`, tried the cheapest tests first, and stopped at the first failure:

| Caught first by | Of the 170 others |
|---|---|
| The short tests of the mutant's own package | 130 |
| The simulator's short tests | 17 |
| Other packages' tests, long tests, or up to 1,000 seeds | 22 |
| Only seed 1,358 of `TestForces` | 1, `force-unverifies` |

The first two rows took under five minutes. The last mutant loses a write and would have passed the documented command, so it now has `TestAMemberThatJoinedAStoppedForceIsNoLogSource`.

**The variant `small-limits`, which must pass, does not,** so `mutate` ends with an error. With `-seeds 200`, three tests ran out of their 30 s. Two send a log of 16,000 entries through its window of 4 kB, and fail at 42abda16 too. The third is seed 48 of `TestWrongRows`.
With twenty times the wait they pass, so they are slow and not stuck. We changed no limit.
Later, seed 48 passed. Two tests of long logs are now left out of this variant, as the traces are: they write as many entries as exceed the product's limits, and no window of 4 kB carries those in 30 s. Every other mutant still runs them.

## Drills

97 of 98 passed, six at a time on twelve cores. **`concentrator` had 148 requests refused** as overloaded, and passed its check. It runs 50 gateways, so we tried its seed on cores of its own:

| Cores | 42abda16 | 6e4cd2cc |
|---|---|---|
| Six | Passed 3 of 3 | Passed 3 of 3 |
| Two | 0 of 6, with up to 251 failed requests | 0 of 6, with up to 1,322 |

So it needs more than the two cores that were its share, on the old code too.

## The whole suite

It passed on f459698f. In the next run, `TestABacklogThatWouldDrainInTimeCostsNoCallerItsConnection` turned away 4 of 3,000 callers. Its backlog is 0.6 s of a free core, and the suite fills every core several times over. Past 1.7 s the gateway rightly closes connections.
The test now raises its own priority. Its workload and its bound are unchanged.
Without root it can still fail on a full machine.

A second reader found that `TestAStormEndsThoughGatewaysAreFullToo` does not require calm before its surge, so it could go on failing after a fix. It needs a control with no surge.

## On c54cf3dc

| Check | Result |
|---|---|
| `TestSeeds`, from 128,000,000 | 35,000 passed. Of 10,000 on b6f9c0b6, [one failed](bugs/cold-standby-drops-log.md) |
| Drills, four at a time on twelve cores | 97 of 100. `site-router`, `host-router` and `concentrator` had an answer of over 1 s. Their seeds passed on eight cores each |
| An independent tester's record check, in ten profiles of faults | No violation in 1.8 million attempts. It covers no backup or lossy force, and its short faults say little of the 30 s |
| Upgrades from the four releases, with archives | All passed. On starved cores two rigs had failed first, one at a restart that did not come up, unexplained |
| The testers' scripts | 107 of 206 passed, two on a second run. [One fails](bugs/log-outgrows-limit-under-pressure.md#it-came-back), and 98 were not run |
| The 202 mutants of 3211a523, cheapest tests first | `plan-term`, `lease-ends-at-seal` and `relay-leads` survived 60 seeds, and now have traces. `opens-in-any` did not build, and is mended |

## On 0651988d

Later commits changed `resend`, one message of `restore`, the Go client's waits, and a gateway's turn to routers. With those, [the independent record](independent-record.md) passed again on 372,000 attempts, and so did an upgrade from b12e7723 under load and the drills that add or lose routers.

| Check | Result |
|---|---|
| `TestSeeds`, from 214,000,000 | 49,998 of 50,000 passed. Neither failure was the product's |
| Drills, three at a time on eight cores | 108 of 109. `site-router` had an answer of 1.9 s, where 1 is allowed |
| The mutants | Not run |

- **Seed 214044727 crashed the checker,** which knew an entry only once a disk had it. A home sends its entries to the standby first. This one died, and its paused standby woke to those entries and to a force in one step, and rightly set them aside. The checker now takes such an entry as not kept.
- **Seed 214047874 waits for an operator,** and still fails. A store's disk stalled in the cluster's first second, and a power cut then left it unvouched for. Another site's disk was replaced. Stores at two sites on empty disks are [an exception to the promise](../docs/guarantees.md), but the simulator's operator comes only for disks that a fault has replaced. We did not widen that, since it could hide a store that is never vouched for.
- **`site-router`'s slow answers** were at all five sites, and three had lost no router, so we put them down to the shared cores. Its seed then ran three times on eight cores of its own, and the slowest answer took 0.42 to 0.51 s.
