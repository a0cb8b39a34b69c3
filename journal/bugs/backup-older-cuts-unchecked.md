# Nobody noticed the loss of an object that only older cuts need

**Found by** a review of the backup's fixes. The drawn test hid it, since it put harmed objects back before it restored.

**Cause.** The leader checked only the newest cut. Once a cell had a new snapshot, nothing looked at its earlier objects again, and `backup status` promised all of `--retain`.

**Fix.** The leader surveys the kept cuts, oldest first, each against the one before, so that every object is read about once. Status gives the count and the times of those that are lost, and `backup_damaged` is raised.
A survey runs at each `start` and election, for a hundredth of the time, and whenever a listing, which is taken each 20 s, shows that a folder has shrunk.
In a lab the first version named 24 of 26 lost cuts, as it ran before the mending had ended. So one also follows a faulty newest cut, and is repeated until a loss is seen to end.

| Option | Verdict |
|---|---|
| Audit each kept cut whole | Each reads up to six hours of log. |
| Audit only the last cut before each new snapshot | It misses damaged manifests and the side branches of moves, and cannot tell where a loss begins. |
| Remember every object's name between listings | 259,200 for each store at the default retention. Folders are counted instead, through the last name that each had, so new objects hide no loss. |
| Take a short listing for a loss | False alarms. It only starts a survey, and is shown by itself if that takes over 20 s. |

These were weighed by argument.

`backup status` at first still exited with 0 while the newest cut was sound, so a script that asked it never learnt of the loss. It now exits with 1 whenever `backup_damaged` is raised (`TestStatusFailsWhileAnOlderCutIsLost`), and while there is no cut.

**Cost,** by arithmetic and not measured at size. On S3 a listing is 260 calls for each store at the default retention, so with dozens of stores a round takes minutes. A survey reads the whole archive, a cut at a time,
which takes hours at that retention; status says how far it reached and when. Damage that leaves an object's name waits for the next survey.

**A wrong guess** was that listings would do for manifests. The drawn test lost one just before a restart, and no later leader had ever seen it. Each manifest now names the one before it.
The newest, if it is lost just as the leader changes, is still named by none; a restore to that second takes the cut before.

**Tests:** `TestStatusTellsWhichOlderCutsAreLost`, `TestManifestsThatVanishWhileNoLeaderLooksAreMissed`, `TestStatusTellsOfEveryCutThatALossReached`, `TestCutsThatExpireAreNotTakenForLost`, `TestInventoryTellsOfALossThatNewObjectsMakeUpFor`, `TestSurveyCondemnsJustTheCutsThatNeedAnObject`.
`TestEveryAnnouncedCutRestores` now also demands, before it puts anything back, that status covers each cut that fails.

## Segments are watched apart

A missing segment spoils every later cut. It used to wait for the listing of the log, and for any reading that was under way, and then for another reading of all that the newest cut needs.
Now a watch of its own lists only segments each 20 s, asks for any missing part by name, and has its cell take a new snapshot at once.
`TestAMissingSegmentIsUploadedAgainWhileTheArchiveIsBeingRead` demands that within a minute in a lab whose reading never ends, and fails without the watch.

By arithmetic, a year's 5 TB is 300,000 parts or more, in eight listings side by side: about 15 s at 400 ms a call. So the minute holds to about 12 TB on such storage, and not at any size.
A new leader first reads the lists of one kept cut in each ten minutes, which takes minutes. What only the cuts between those need is left to the inventory.

## Listing and reading side by side

Both went one call after another, so on storage that answers in 400 ms a listing covered 2,500 names a second, and a survey one cut in 1.2 s.

| | Change | On a fake clock, with calls of 400 ms |
|---|---|---|
| A listing | 64 subfolders at once, taking turns so that no more than 50,000 names a second are parsed. Unpaced, 64 answers at once would keep a member's one thread from its heartbeats. A folder that has shrunk is listed again after 1 s, not 20. | A day of five stores, 432,000 bundles: the loss shows within the minute, where one listing alone took 173 s |
| A survey | Up to 64 cuts at once, each against the one before, as far as 64 bundles go. At the first doubt it goes on one at a time, so verdicts are as before. | `TestDamageToAnOlderCutIsFoundWithinAMinute` passes. It took 5 min 55 s |

## Past a million objects

The minute then held to about a million objects, and ten stores at the default retention have 2.6 million. [Packs](../archive-packs.md) removed that cause.

## Limits

Damage that leaves an object's name shows only to a reading of every byte, and so takes hours in a large archive. A loss while no leader looked waits for the same survey, which each new leader begins at once.
