# A restore took the oldest cut, and exited with 0

**How it showed.** On an S3 server that lists by age, as some releases of `rclone serve s3` do, a restore had none of 12 deposits, and `verify` passed.

**Cause.** Manifests are named so that the newest sorts first, and readers took the first that was listed. The feed, a new leader, expiry and the search for the latest retention did the same.
rclone's `pager.go` also ignores `start-after` unless it is an object's exact name. A listing that is short but well formed had the same effect as a wrong order.

| Option | Verdict |
|---|---|
| Refuse a server whose listing is out of order | Shows only once there are two names, and not across an early stop. Does nothing for short listings |
| List everything and sort | 259,200 manifests at 72 hours are 260 calls, and a feed looks four times a second |
| **List the subfolders, sort them, and list and sort one at a time** | Chosen for order. A folder has 256 cuts, so the newest is about three calls away |
| A pointer to the newest manifest, alone | Released archives have none, and a deposed leader can set it back |
| **The pointer as a lower bound, and each manifest's link to the one before** | Chosen for short listings. A search follows the links from the next later cut, so `--at` finds its cut even if nothing is listed |

A bucket now promises no order, and `list.go` makes it. Expiry stops if a kept manifest names one that exists and was not listed, or if the latest retention is not listed.

**Cost.** One more put for each cut. An idle feed reads the pointer in place of a listing. A restore whose newest manifest has been lost now names it, where it silently took the one before.

**Tests.** `TestS3ThatListsByAge`, `TestShortListingHidesNoCut`, `TestListingWithAHoleExpiresNothingThatIsKept`, `TestLostNewestManifestIsNamedAndNotPassedOver`.

## Archives with no pointer

An archive that only a released program has written has no pointer, so a short listing could hide any number of its cuts. Nothing in it names a later manifest.
Bundles beyond the last listed cut prove nothing, since homes go on writing those while one closed cell holds back every cut. We first took that as a reason to ignore them. But they do not have to prove anything: doubt is enough to ask the operator.

| Option | Verdict |
|---|---|
| Demand `--at` for every such archive | Closes it wholly, but breaks each documented restore of a released archive, on storage that lists correctly too |
| Ask when the log goes on at all | A cluster that was killed always leaves two or three cuts of log past its last manifest |
| Work out later manifests' names from the marks in the bundles, and get them | A name ends in the time of one of hundreds of marks, by a rule that differs between releases |
| **Ask when the log goes on for over 30 cuts** | Chosen. That is the age at which `backup status` calls a backup stale, so the operator should hear of it in either case. It costs one listing |

The test is `TestAReleasedArchiveWhoseLogOutrunsItsListedCutsIsRefused`.

## Still open

In such an archive a listing can still hide the last 30 cuts, or more if it leaves out their log too. What it then shows is exactly an archive whose cluster stopped at that moment.
Amazon's S3 documents that its listings are complete. The first cut after the upgrade writes the pointer.
