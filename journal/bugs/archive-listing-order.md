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

An archive that only a released program has written has no pointer, and nothing in it names a later manifest. So a short listing could hide any number of its cuts.
The first fix refused when the log went on for over 30 cuts, which left those 30 to be lost in silence.

It had rejected working the names out, since "a name ends in the time of one of hundreds of marks". That was a wrong guess: it is always the latest of them.
37f6551 takes the latest of the cells' first marks of the cut, which is one name to ask for. ee73f9b takes the latest mark of the heads, which is one name for each later bundle.
`unlisted.go` now reads the log after the last listed cut, asks for those names, and goes on from what it finds, 30 cuts at a time. It serves `--at` and an interrupted restore too, and holes among ee73f9b's manifests, which have no links.

| The listing lacks | A restore or export |
|---|---|
| Any number of the newest manifests | Finds the newest |
| A bundle that the last cut or a later bundle names | Refuses, since the storage is shown to list short, and names the `--at` that takes the last cut found |
| Manifests with a closed cell | Refuses likewise. Their names end in the time of a standstill, which is in no other object, but the log shows a cut that every running home has marked |
| Anything, while the log goes on for over 30 cuts | Refuses likewise, as before |

The last two also refuse on honest storage: if a cell was closed and the leader was lost between a cut's bundles and its manifest (S3 only), or if the backup had been stale.
The two cases look the same, as below, so one of them must suffer, and a message costs less than a loss.

| Option | Verdict |
|---|---|
| Demand `--at` for every such archive | Closes it wholly, but breaks each documented restore of a released archive |
| Refuse when the log goes on at all | A cluster that was killed nearly always leaves log past its last manifest |
| Build the later cut from the log, with no manifest | Unsound with a closed cell, where only the leader knew that it had no new home |
| Put an object, and see whether it is listed | A restore only reads, and one name that is listed says nothing of another |
| **Work out the names from the marks** | Built. An honest archive costs one listing and a cut or two of bundles |

**Tests,** on the archives that the two releases wrote: `TestShortListingHidesNoCutOfAReleasedArchive` hides every run of newest manifests from every length of each, and the others of `unlisted_test.go`.
That test used to hide a manifest that had no log, which no release writes, and which is the case below.

## What no reader can find

Let archive A end with cut n, and let B be A with the objects of some later cuts. Let B's storage list just A's objects.
A release changes no object as it adds a cut, so every listing, and every read of a name that A has, gives the same answer in both. A reader can tell them apart only by asking for a name that only B has.
A bundle's name has 50 random bits. A manifest's has a time in microseconds which only the hidden log determines: a million names for each second and each number, with no last one, since a backup may pause.
So any reader treats both alike. If it restores A, as 37f6551's manual promises, it restores cut n from B.

The same holds, for up to 30 cuts, if the hidden manifests are the first in which a home stood still with **all** of its cells: its log is then that of a home that died.

Hence the manual's requirement on storage. Amazon's S3 documents that its listings are complete. The first cut after the upgrade writes the pointer, and ends the need.
