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

## Still open

An archive that only a released program has written has no pointer, so a listing that lacks its newest cuts still hides them. No reader can tell it from one whose cuts stopped there.
Nothing in it names a later manifest, and a name ends in a time in microseconds, so it cannot be guessed. Bundles beyond the last listed cut prove nothing: homes go on writing those while one closed cell holds back every cut.
The first cut after the upgrade writes the pointer.
