# Foretelling a site's loss

**Problem.** Nothing answered "do we survive a site at the peak?". `disks_short` spoke only once the disks would not fit, and no metric had free disk.

**Choice.** The planner already keeps each store's fullness under each site's loss, but only relative to the mean store. `capacity` takes the ratio of that to the fullness with all sites up, and multiplies the store's measured use of the processor by it. Free disk is what the packing behind `disks_short` leaves over. The limit, 85% of the machine, is the one at which the controller already calls a store saturated. The machine's figure is used, not the process's, since the kernel's work for a store can be as much again.

Running the planner's `Repair` for each site would place the new spares exactly. It was not tried: the estimate is part of `status`, which is made in the loop that decides failovers.

**Against a real loss.** Five sites of one store shared three cores, and site c was killed under the reference workload. The figures are the busiest store's cores.

| Requests/s | Estimate | Before | Foretold, median (range) | After, median (range) |
|---|---|---|---|---|
| 5,000 | Copies move up a role | 0.17 | 0.20 (0.18 to 0.20) | 0.21 (0.19 to 0.27) |
| 7,000 | The same, and new spares in proportion | 0.17 | 0.17 (0.16 to 0.22) | 0.16 (0.15 to 0.19) |
| Simulated, 154,000 | The same, and new spares in proportion | 5.94 | 7.42 | 6.72, with no new spare yet |

The first estimate was low, because it dropped the lost site's spares' work. Counting that adds 6% with five sites. A lightly loaded store mostly pays fixed costs, and batches better as it gets more, so the estimate should err high there.

**Not checked.** The lab's stores share one disk and the same cores, so free disk and the machine's share could not be compared with a real loss. The simulator's traces cover the packing. No real cluster was taken to 85%.

An independent tester found that it first judged only load and disk. With one of three sites down it said that a second loss fits, which then closed all 256 cells. It now also counts the members and sites that would be left.

## What fits

- A loss fits if three members and added stores at two of each region's sites would be left, no store's machine would be 85% busy or has a queue already, and every lost copy would find room. `status --json` has the estimate as `if_lost`. A store's `free_bytes` leaves out its reserve.
