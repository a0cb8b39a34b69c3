# A place can pass for proven though it lacks an object

**Found by** the model that wrote the [proof of history](../proof-of-history.md#limits), and by a tester of it, another model.

**How it showed.** In the service's rig, a place that lacks a volume's part is reported as proven. `apply` would then remove the only other place, and those rows would go with it.

| Case | Test |
|---|---|
| The place is added again after some parts have been deleted, but no manifest | `TestAPlaceThatComesBackWithOnlyAManifestIsFilled` |
| It has lost many parts, and the home restarts after repairing the first | `TestTheAuditThatALossBeginsOutlastsARestart` |
| It takes no writes, and the store that found its loss restarts | `TestALossInAPlaceThatTakesNoWritesOutlastsARestart` |

**Cause.** A new home trusts the place's marks. Those outlive its time out of the list, and the doubts of the last two cases are only in a store's memory.

## Still open

The three tests are expected to fail. A nonce for each place in the configuration would cure the first. For the others, a doubt should be noted before the repair, and in the other places too.

Two more cases have no test. A loss has only its own cell audited, so other cells' losses in that place stay unseen until their turn. And a store that is down while one place is added and another removed is trusted to learn of both before it builds a volume.

Running `cellgate verify --all` before a removal reads every volume again.
