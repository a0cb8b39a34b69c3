# Three ways to lose writes asked nobody first

**Found by** a reader of the journal (a model), who noticed that each had left the README's known issues with no cure.

| How it showed | Cause | Fix |
|---|---|---|
| With no backup running, members and two sites' stores on old folders reopened by themselves, without the later writes | Only a *running* backup was waited for, so the default had no witness. Its test had lost its mark by gaining a backup | Cells wait for `recover`, unless the file says `backup: none` |
| `recover` printed its warning of a loss after it had committed | Only `--dry-run` came first, and nothing demanded one | Each such warning refuses the change, unless `--accept-loss` is given |
| A store was retired while it was only cut off, and passed for a witness once the members were on old folders | The warning, again, came after the deed | Retiring a silent store takes `--confirm-stopped` |

The leader makes both checks, so the admin API has them too.

**The model** (`spec/founding/archive.go`) now lets the backup be stopped, and then demands every committed entry. It has a second rule that the first needs: no backup may begin in the wait. Its empty archive would be read, object to nothing, and let the cells leap.

A tester (a model) then lost writes in the first form of this fix: a backup that had been started, and had no cut yet, passed for a witness. It now counts only once its newest cut has every cell (`TestABackupWithNoCutIsNoWitness`). It also found that members on *empty* folders recovered from old stores with no warning at all: every check began with "the records are in doubt", and they had none. So less evidence asked for less consent (`TestMembersOnEmptyDisksRecoverFromRestartedStoresOnlyWithConsent`).

**Options.** Waiting even with `backup: none` would stop every lab at each restart, and the key already is the operator's word. Asking `recover` for `--accept-loss` always would teach operators to give it always: where the stores only know later records, it loses nothing and needs no flag.

**Cost.** A cluster with neither a backup nor that key needs one command after a power cut or a full stop. Before version 2 the key does not exist, so there the rule does not apply.

## What cannot be told from a sound start

Take any run, and its moment *t*. In one future the power fails at *t*. In the other the run goes on, acknowledges writes, and then the case below puts back what the nodes in reach held at *t*. Those nodes read the same bytes and hear the same messages in both, so any rule acts alike in both. If it reopens, it loses writes in the second. If it waits, no power cut ever ends without an operator, who knows no more than whether somebody put a folder back.

| Case | Why nothing in reach differs |
|---|---|
| Old folders with `backup: none`, or folders that have all of the newest cut | The witness is absent, or as old as they are |
| Both disks of a pair are old, and no running node or spare that is heard in time knows a later entry | Members keep floors only as they hear them, and a pair commits without the members |
| A disk that ignores syncs | After a power loss it is an old folder that nobody put back |
| A process resumed from a snapshot of its memory | It also has its boot id and its voucher from *t* |
| Folders from before a restore, while no later node is in reach | The later incarnation is named only on the later folders |
| A retired store that runs on behind a cut | The members' old folders do not have its retirement, and it never heard of it |

A witness of every write would be one more synchronous copy, as `standbys: 2` adds, and only raises the number of old disks that it takes. The README lists these as limits.

**Tests.** `TestAPowerCutWithNoRunningBackupAwaitsARecovery`, `TestAGatewayThatIsHeardLateKeepsOldFoldersClosed` (with no backup again), `TestNoCellReopensOnOldFoldersWhereNoBackupRuns` in the simulator, every user of `awaitsRecovery`, and the trace `stores`.
