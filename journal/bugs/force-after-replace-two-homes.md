# A new machine counted as the fence of a force

Found by an independent tester of changes of sites, on 7952cbfe.

## How it showed

Two sites were cut off together, and went on serving a cell. The operator gave one of its stores a new machine. `status` then advised a plain `cell force`, which was accepted, and a balance was paid out on both sides.

## Cause

`needFence` took any sealed report under a member's name for proof that the paired process could not act. A new boot id proves that only where both processes need one folder's lock. The model gave each store one process, so it could not show this.

## Fix

`force-fence`: the report must come from the process that was paired. Anything else needs `--confirm-stopped`.
`status` asks the same check, so its advice follows.

**A wrong guess.** The first fix also took a restarted member with the pair's marker, as proof of the same folder, so that the usual force would need no flag. An independent tester of that fix started the new machine on a snapshot of the volume, and had two homes again.

With `-twins`, the model lets a new machine report while the old one runs. Without the rule it gives a stale read in 6 steps. With it, `-forces 1 -disks 1 -twins` has no violation in 2,522,043 states.

| Option, argued and not built | Why not |
|---|---|
| The folder lists its earlier boot ids | A copy of the folder lists them too |
| Compare the store's address with that at the pairing | A new machine may have the old address |

The same inference is made in two more places. The log source rule for two restarted members demands the marker already. A leap takes a restarted member to back no joint plan, but waits for every store beside a blank one.

## Cost

A force needs `--confirm-stopped` if every member that is up has restarted, also on its old machine. The simulator's operator, the drill `force` and the traces of forces now give that word, which is true there.

## Tests

`TestANewMachineIsNoFenceForAForce`, the trace `force`, and the model's `TestEachRuleIsNeeded`.
