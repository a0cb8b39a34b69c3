# Retention deleted what it was told to keep

Found by an independent tester of the backups.

| Trigger | Result | What was trusted |
|---|---|---|
| A frozen leader woke after `--retain` was raised | 31 of 41 cuts deleted | a cached setting and leadership |
| One page of a listing was a proxy's HTML, with status 200 | every cut beyond the first page deleted | that a listing which ends is whole |
| Numbers began again after a restart | the snapshots of every new cut deleted | that the 16 oldest kept manifests need the lowest numbers |
| A slow export near the end of the retention | it failed, naming a deleted snapshot | that nobody reads an old cut |

**The cause:** deletion went by the absence of evidence. It now needs proof (`archive/expire.go`).

- A cut has expired only if it was listed, after this leader's own newest manifest and after a cut that is itself old enough. A short listing so expires less.
- Every kept manifest is read. One that cannot be stops the round. They are remembered by folder, so each is read about once in a tenure: 259,000 for 72 hours, one at a time, which is the cost.
- The time is taken first, and a Raft read then confirms the leader and the setting before each batch. A pause after that removes only what was already past the confirmed retention.
- Members that restart on old disks can bring an old setting back with a true majority. So the archive records each setting, and the longest since the leader's own counts.
- Ages count from the newest cut if that is earlier than the leader's clock, so one wrong clock shortens nothing.
- A cut stays up to an hour past its retention. A lease in the archive would be exact, but readers may have no right to write, and a restore is promised to change nothing.

The S3 client takes any XML or HTML for an empty last page, so the transport now refuses a page that does not say whether it is the last.

**Tests:** `TestExpiryKeepsWhenInDoubt`, `TestOldLeaderDeletesNothing`, `TestSettingThatGoesBackDeletesNothing`, `TestPageThatIsNoListingFails`, `TestEveryAnnouncedCutRestores`.
