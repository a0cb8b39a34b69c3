# Cuts that could not be restored, while the backup looked healthy

Found by an independent tester of the backups, in three ways. In each, `backup status` exited with 0 and no new cut could be restored until the next snapshots, up to six hours later.

| Trigger | What went wrong |
|---|---|
| The folder was unmounted for 4 s | Stores wrote into the bare mount point, and every later bundle linked back to those. |
| `backup start` on a copy of the archive | A report named the archive and not the place, so a bundle in the old place became a head in the new one. |
| A restart on a damaged newest manifest | The leader began again with no heads, numbers fell, and retention deleted the new snapshots ([its own entry](backup-retention.md)). |

**The cause** is one: a manifest was written on the stores' word. Nobody ever looked whether the archive held what it named.

## The fix

The leader now checks a cut in its own view of the place before it writes the manifest, and audits the newest cut afterwards (`archive/check.go`). A cell that fails has its snapshots
marked spoilt, by name, and its home takes a new one. Names need no order, so nothing rests on a counter. The triggers are closed too: a folder is written to only beside its label,
a report names its URL, and a restart passes over damaged manifests and numbers on above them.

| Option | Verdict |
|---|---|
| Close only the three triggers | A lifecycle rule, a stray `rm` or one store with another mount would do the same. |
| Each home checks its own chain | It scales, but a store whose view differs from the others' vouches for itself. |
| Stores list or stat their objects | Up to 21,600 objects for each store, each minute. |
| A new leader reads everything before its first cut | Minutes without cuts at each election. Done only where the last manifest was not checked at this URL. |
| **The leader reads what is new, lists the rest each 20 s, and reads the rest for 1% of the time** | Built. A listing is only a hint: a short one causes a reading, and never a false alarm. |

These were weighed by argument, not built. An object is looked for three times, a second apart, or storage that shows objects late would cause snapshots without end.

**Cost.** The leader reads every bundle once, and after an election or a `start` all that the newest cut needs, eight objects at a time. It keeps 16 bytes and a map's overhead for each bundle.
Neither was measured at size. Nothing is added to a request's path. Older cuts got [a check of their own](backup-older-cuts-unchecked.md) later.

The check also covers a lead that was only read from the code: a snapshot on a branch that a force has lost. A follower no longer shows a cut that it "could write"; it shows what the leader told it.

**Tests:** `TestEveryAnnouncedCutRestores`, `TestLostObjectIsShownAndMended`, `TestUnmountedFolderSpoilsNoCut`, `TestFolderWithoutItsLabelIsNotWrittenTo`, `TestMovedArchiveOwesNothingToTheOldPlace`,
`TestRestartOnADamagedManifestGoesOnFromTheOneBefore`, `TestArchiveOfEe73f9bIsContinued`.
