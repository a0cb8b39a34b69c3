# Going back to an archive took another's retention

**Found by** an independent tester of [the way back from a mistyped start](bug-backup-start.md). It was never released. After a trial with `--retain 10s`, the command's own advice gave the earlier archive that retention, and its history was deleted 28 s later.

**Cause.** Without the flag, `start` keeps the last setting's retention, and that had always been the same archive's or a new one's.

**Fix.** Going back is refused without `--retain`. Reading it from the archive would spare the flag, but a short listing could then give a wrong one. It costs nothing else.

**Test:** `TestBackupGoesBackToTheArchiveThatAMistypedStartEnded`.
