# Packs: few enough objects to list within a minute

## The problem

The leader finds a missing object by listing the archive. Each store adds a bundle a second, and the leader a manifest. With ten stores at the default retention that is 2.85 million objects, and a loss took up to 144 s to show
([how it got that far](bugs/backup-older-cuts-unchecked.md)). A listing gives 1,000 names a call, and a name takes 10 µs to parse, so no width would do.

## Options

| Option | Verdict |
|---|---|
| List wider and faster | It would pass the test on its fake clock. A member would spend over a core on parsing |
| Each store lists its own bundles | Grows with the cluster, but keeps the 4,000 calls of each round, and needs a rule for a store that is gone |
| Fewer bundles, or fewer old cuts | Weakens a promise: what a disaster loses, or how exactly `--at` can aim |
| Rewrite the old log, with new links and manifests | Every reader and check would need to know of two generations |
| **Join a subfolder's old objects unchanged, under an index** | Built. Names, links and checksums stay as they are, so only getting, finding and listing an object had to learn of it |

Only the last was built, and the others were weighed by argument.

## What keeps it from losing anything

It is the first thing that removes an object which a kept cut needs.

- An object is removed only after its pack has been read back, and every checksum in it has passed.
- A pack has a random name, and is never written twice. A fixed name would be easier to find, but a deposed leader with a short listing could replace a pack by a smaller one.
- A pointer for each subfolder names its packs, so a short listing hides none. Only being found rests on that pointer, and never being kept.
- Readers and listings look among loose objects first, so one that is moving is seen in one place or the other.
- The inventory counts a packed subfolder once more by its index. Merely excusing it would have hidden an object that was lost just before.
- A lost pack of manifests is four minutes of cuts. `--at` names it, where it passes over a single lost manifest.
- Cuts that share a pack expire together.

Objects stay loose for 2,048 cuts, so a live feed and the check of each new cut never meet a pack. A copy of the archive that takes longer than that can miss an object as it moves, so the manual says to sync again.

## Measured

`TestAMissingObjectAmongMillionsIsFoundWithinAMinute` writes all the objects to a bucket in memory, and runs the real packer. Calls then take 400 ms on a fake clock. Its flags `-stores` and `-kept` give the other sizes.

| Stores, retention | Objects written | Stored | Calls in a listing | A loss shows within |
|---|---|---|---|---|
| 10, 72 hours, before | 2.6 million bundles | All | Over 4,050 | 144 s |
| 10, 72 hours | 2.85 million | 27,689 | 78 | 32 to 35 s |
| 65, 72 hours | 17.1 million | 140,384 | 206 | 38 to 41 s |
| 2, 30 days | 7.8 million | 56,732 | 257 | 34 to 37 s |

Those bundles are empty. A pack ends at 32 MiB, so by arithmetic each TB of kept log adds 30,000 objects, or 0.6 s to a listing.

On real processes, in one run with `LooseCuts` lowered to 32: five stores took 1,500 requests a second for 250 s, with the archive in `rclone serve s3`. No request failed, and no `backup status` did.
An export of cut 53 had the same 42,003 entries before and after it was packed, and a restore of it was sound.

## Costs and limits

- The leader downloads the log twice more, and uploads it once. Its CPU for that was not measured at a high rate. Storage that keeps removed versions keeps the log twice.
- An archive from before the upgrade is slow to list until its backlog is packed, at about three times the pace at which it was written if calls take 400 ms.
- The leader still holds the name of every kept cut, about 100 bytes for each second of `--retain`.
- Segments are as before: the minute holds to [about 12 TB](bugs/backup-older-cuts-unchecked.md#segments-are-watched-apart). So "at any size" is met for the number of stores and the retention, and not for history.
