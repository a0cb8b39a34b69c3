# One closed cell holds back every cut, and a restore outran the log

Both were known from the first measurements of [the backup](backup.md).

## The closed cell: no sound cut can hold the others' writes

Let cell X close with its archived log ending at entry a. Uploads are asynchronous, so X may have committed entries beyond a, and sent their messages. Take two runs that leave the same archive of X.
In one, X did nothing after a. In the other it debited 10 and sent that on, cell Y credited it, and Y's account spent it. Y's later states with X at a hold money that never left X. In the same way X
may have acknowledged a transfer that its sender has since settled, and that money is then in no cell. Nothing in the archive of X can supply those entries, and Y cannot be rolled back in part, since
its later writes depend on the credit. So a cut with Y's later writes is sound only if it has X's committed log to its end.

That log is on the disks of X's pair alone. The spare follows without being waited for, and cannot know that it has it all. A cell stays closed when neither of those disks can be reached or trusted, and the archive
cannot then be given what the cluster itself lacks.

| Option | Verdict |
|---|---|
| Go on with X at its last mark | Unsound, as above. It is a force made silently, and `cell force` does that on an operator's word, after which cuts go on. |
| Send a message only once its entry is archived | Sound, but a slow archive would stop transfers, which it is promised not to. |
| Upload from a sealed, verified member of the pair | Sound, and would cover a cell that is closed although one such copy is in reach, as under a hold. Not built: it needs a mark in a log that takes no entries, and does nothing for a lost pair. |

What does hold: the other cells' logs and snapshots go on being uploaded, so the first cut after X opens has all their writes. No cut expires meanwhile, since ages count from the newest.
`backup status` names the cell.

## The log during a restore

A restore wrote faster than the stores flushed and trimmed, and took each log to 3.4 GiB against its limit of 1. A store now refuses a restore's load while its log is a quarter over the limit (16 MiB at least),
and the command then holds back all its cells, since that store is also standby to other homes. Callers' writes are not affected.

A million accounts into five stores with `--log-mib 16`, one run each on a shared machine with a load average over 100: the largest log was 78 MiB before and 37 MiB after, and the restore took 6 s
and 26 s. At that limit the stores flush far more often than at the default, where it was not measured.

**Tests:** `TestLogIsOverrunUntilItIsTrimmed`, `TestClosedCellExpiresNoCutAndLosesNoWriteOnceItOpens`, and `TestCutsGoOnWhileACellIsClosed`, which is expected to fail.
