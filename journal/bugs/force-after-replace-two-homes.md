# A new machine counted as the fence of a force

Found by an independent tester of changes of sites, on 7952cbfe.

## How it showed

Two sites were cut off together, and went on serving a cell. The operator gave one of its stores a new machine. `status` then advised a plain `cell force`, which was accepted, and a balance was paid out on both sides.

## Cause

`needFence` took any sealed report under a member's name for proof that the paired process could not act. A new boot id proves that only where both processes need one folder's lock. The model gave each store one process, so it could not show this.

## Fix

`force-fence`: the report must come from the process that was paired, or have a log that reaches the pair's marker. A new machine gets such a log only from a plan, whose source has sealed. Anything else needs `--confirm-stopped`.
`status` asks the same check, so its advice follows.

With `-twins`, the model lets a new machine report while the old one runs. Without the rule it gives a stale read in 6 steps. With it, `-forces 1 -disks 1 -twins` has no violation in 2,522,043 states.

| Option, argued and not built | Why not |
|---|---|
| Only the paired process is a fence | The usual force, beside a restarted member with a whole disk, would always need the flag, and operators would stop reading it |
| The folder lists its earlier boot ids | A new file and field, and an emptied disk has none either |
| Compare the store's address with that at the pairing | A new machine may have the old address |

The same inference is made in two more places. The log source rule for two restarted members demands the marker already. A leap takes a restarted member to back no joint plan, but waits for every store beside a blank one.
A new machine on a *copy* of the running store's folder still passes. The guarantees assume that no process runs twice on copies of a folder.

## Cost

A force needs `--confirm-stopped` if every member that is up has lost the pair's log, also on its old machine. The simulator's operator and the trace `force_origin` now give that word, which is true there.

## Tests

`TestANewMachineIsNoFenceForAForce`, the trace `force`, and the model's `TestEachRuleIsNeeded`.
