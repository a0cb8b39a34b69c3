# Two changes to the backup that are designed and not built

Neither has been modelled or measured.

## The backup's leader need not be Raft's

The process that must fail a site over also reads, packs and expires the archive. Moving only the upkeep would not help much: the check of each new cut reads every bundle, which is most of the bytes at full load.
So move the whole tenure. Every member already hears every report and can go on as the backup's leader, and `Cluster.Leader` is all that says which one does.

- Raft's leader names a **keeper** among the other members that answer and are not shut out, by a message of version 2. With none, or before that version, it names itself, as today.
- A member that cannot use the archive then costs a new keeper, and no election. `SetHampered` and the yielding of the lead go. A failover no longer begins the reading again, unless it takes the keeper's site.
- Two keepers are as safe as two leaders are now. Standstills and removals need `Confirm`, which becomes a question to the leader, answered after its own round of heartbeats.
- `status` asks the keeper each time. A copy that is pushed will not do: `backup stop` needs a reading of the keeper's clock from after it began.
- The [consent to expire](backup-expiry.md) goes with the naming.

The keeper still votes, so its reading must stay paced. A process of its own would be cleaner still, but needs a unit, a certificate and a failover, and would not run by default.

## A closed cell should not hold back the others

While a closed cell has no home, [no sound cut may exist](bugs/backup-closed-cell.md#without-its-home-no-cut-can-be-shown-to-be-sound). The other cells' logs do reach the archive. What is missing is a way to restore them.

- After 30 s with no cut, the leader writes **partial manifests**, in a folder that earlier releases do not list. Each has a true cut of the other cells, and names the lost ones with the ends of their archived logs. They are checked and expire like any other, and never count as fresh.
- `restore` takes the last sound cut unless it is told to accept the loss. It then does to each lost cell what `cell force` does: its next messages must be numbered above any that a recipient has taken, and the credits that have no debit are listed.
- A feed reads no partial cut. The lost cell may open with all its writes, and the gap is then filled by the first sound one.

That is a force at the time of a restore, so it changes a safety rule, and needs `spec/` and the simulator first. `TestAClosedCellWithNoHomeHoldsBackNoOtherCellsWrites` shows the wait.
