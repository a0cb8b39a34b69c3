# Going back to an archive took another's retention

**Found by** an independent tester of [the way back from a mistyped start](backup-start.md). It was never released. After a trial with `--retain 10s`, the command's own advice gave the earlier archive that retention, and its history was deleted 28 s later.

**Cause.** Without the flag, `start` keeps the last setting's retention, and that had always been the same archive's or a new one's.

**Fix.** Going back is refused without `--retain`. Reading it from the archive would spare the flag, but a short listing could then give a wrong one. It costs nothing else.

**Test:** `TestBackupGoesBackToTheArchiveThatAMistypedStartEnded`.

## Going back from a copy

A tester of the operator's tools saw by reading that a copy has the archive's id, so the refusal missed it. On real processes, after `--retain 10s` in a copy, a plain `start` in the first place cut its 168 hours to 10 s.
Without the flag, `start` now also refuses a place whose latest recorded retention is longer than the last setting's. A fresh copy has the same, so a move needs no flag. It costs one listing; an empty one lets the mistake through.

The same test shows that `restore` asked any member whether the cluster was being backed up, and one that has restarted knows of no backup. It now asks the leader, and so cannot begin without one.

**Test:** `TestGoingBackFromACopyTakesNoShorterRetentionUnasked`, each half of which failed before.
