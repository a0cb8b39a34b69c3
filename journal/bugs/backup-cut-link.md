# One cut link stopped the backup

Found by an independent tester of the backups. With one link cut at the leader's site, every cell served, but after 75 s none of 4,603 writes was in a cut.

**Cause.** Members passed the leader's orders on to the stores, but not the stores' reports to the leader, which alone writes manifests.

**Fix.** Each member relays each report (`msg.BackupRelay`). Letting any member write manifests would also work, but five would then check, write and disagree. Relaying only when asked needs
a second message and a timer, to save four small messages a second for each store, which is the cost.

**Test:** `TestCutsGoOnWhileNeitherLeaderNorKeeperHearsAStore`.
