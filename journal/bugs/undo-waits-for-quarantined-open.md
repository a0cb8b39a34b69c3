# A rollout never finishes its undo if the bad program's Open ran away

**Found by** an independent tester, a model.

**How it showed.** The new program's `Open` looped in one cell outside the canary. The rollout undid that store, and then waited for the cell without end. The members and the canary kept the bad program. A rollout of a good program waited too.

**Cause.** `Status.SafeToRestart` excuses `poison`, but not the closed cell that it causes. That opens only at `quarantine retry`, which is unsafe while a store has the bad program.

## Still open

Cells whose `Open` is quarantined should not count against a restart, and should say why they wait.

`TestARolloutIsUndoneThoughACellsOpenIsQuarantined` is expected to fail.
