# A restore that serves first

## The problem

A restore sent every row through the cells' logs, and nothing served until the last had arrived. That takes 1.2 s for a million entries on 32 cores, and weeks for five years of them.
With [cold history](cold-history.md) the stores no longer have most rows, so a snapshot could not even be taken as before.

## The backup

**Each of a snapshot's segments is a volume,** from the cluster's version 2, whether or not it has `history`. A local segment is built as one, and an adopted volume is copied as it is.
Both lie in a segment's folder, with the volume's objects as its parts. So the code that checks, watches, shares and expires segments has not changed, and a cut pins nothing outside the archive.

| Option | Why not |
|---|---|
| Name the volumes in the places | One mistake in the cluster would destroy both |
| Keep the old format for local segments | A restore would still load 45 days through the log |
| One volume for all that a snapshot lacks | Segments are reused between boundaries that both sides have. The next merge would cross its end, and the whole would go again each time |
| A folder of volumes, with rules of its own | A second expiry, a second watch and a second audit |

A volume is finished only after its segment has passed an audit, and each object is audited in memory, which makes its fingerprints a second time. Only the leader reads it back.
The places are mended from these copies too. A volume that is lost from all places before a snapshot has copied it cannot be: its cell takes no more snapshots, and its rows are still in the last one and the log.

**A new backup keeps a stub** of such a volume, since it would otherwise never get a cut. To list the volume as lacking would not do: a restored cell could not tell its keys from new ones, and so could not open.
Keeping the index's files would have needed a second way to restore. A stub is an ordinary volume with the lost one's sums, no rows, and fingerprints from the store's index. That has dropped those which later volumes remove, so they are read back from those.
It has an id of its own, or its cipher would use the lost one's nonces again. No stub follows a cut that has the rows, which would then expire.

**With keys,** objects that have rows are encrypted under a random salt, and the checksum covers the result. So audits and packs need no key, and a wrong key is never taken for damage.
Manifests stay plain, since after a power cut every cell waits until a member has read one. A volume's objects are read by range, and may be older than the keys, so those go under AES-CTR. The volume's hashes show any change.

## The restore

1. Each cell loads its hot state, its log, and its newest 256 KiB of volumes. A small cluster so loads everything, as before.
2. Once all have, each **inherits** the other volumes as its first periods. That cannot be undone, which is why it comes last.
3. Each copy makes its index from their fingerprints, which it reads in the archive. The cells open when their pairs have. A copy that has not gives 503, so safety does not rest on that wait.
4. Each copy **fetches** the volumes: into the places, or without any into its own folder. Until then it reads them in the archive, and `status` says so.

The first design differed in three ways.

**It kept the index's files in the backup,** since making them again would take a store seven hours of a core. Half of that was a sort by comparison, of numbers that are spread evenly. Dealing them out by bytes takes 105 ns an entry in place of 330, and a profile now gives all of the indexing 170 ns in volumes of 60,000.
At five years, with larger volumes and a last merge, that is about five hours of a core, or 40 minutes on eight. The files would have needed their own upload, checks, expiry and transfer, and a new 4.4 GB for each cell each month.

**Without `history` the archive stayed the only place,** for ever, with its folders marked against expiry. But operators remove an archive that they have restored, and three sites' disks would have become one bucket.

| To end that | |
|---|---|
| Load the rows through the log after opening | Each row would be in the state twice for a time. Feeds, events and `verify` would all have to know |
| Have each copy turn volumes into segments | A log entry must then forget the periods, or they could never go cold again. A copy that is late for it is damaged |
| A folder on each store, with the other stores as further places | A copy would count as complete without its history |
| **Keep the objects in the state's folder, named by their hashes** | Snapshots carry them as they do segments. No entry is needed, and `history` can be added later |

A last file, the receipt, says that a volume is whole there. With it, a missing or altered object is damage, and the copy is refilled, or borrows it if the others are damaged too. The archive was only read, until [pins](pins.md).

**A store that cannot read the archive** would have stopped a restore that used to work. Each is now asked to read a volume first, and if one cannot, the command loads everything.

## What a second reader found

**A restore that followed an abandoned one paid twice.** It deletes the rows that the first had loaded, and then inherited the same rows. Those lie beneath all others, so the deletes hid them.
The digests added up and `verify` passed, but pages failed, and an old key made a new transfer. It took only an interrupted `--whole` and then an earlier `--at`, as the error itself advises.
A cell now remembers that it has deleted rows, its home refuses periods, and the command loads that cell whole. Dropping the deletes would have needed an entry that rewrites segments, for a case that empty folders solve.

**A copy that was down during the fetch never got its history,** if the archive had been removed as `status` allowed. It had no receipt, so it was not damaged, and nothing refilled it.
Counting silent stores as borrowers would have raised the finding at every later outage, and missed old disks. So a copy that the archive fails now asks the cell's other copies, as a damaged one does.

**`status` could lack `history_borrowed` just after the command,** since stores report once a second. That was found by reading. The command now waits for reports from after the inheritance.

These held on real processes, by ledgers, replays and events from old cursors: a site killed during the restore, transfers to one busy payee in flight, `history` added during and after the fetch,
a backup begun while the cluster borrowed and then restored, and a disk that filled during the fetch. Forces and regions were not tried.

`spec/cold/restore.go` has these steps, and needs each of six rules. The simulator still has no restore from an archive.

## Measured

`lab seed` with one account for 100 entries, `backup start` into a folder, and `restore` into a new lab of five stores. The time is the command's, and b12e7723 ran by turns with it.

| Entries | Cores | b12e7723, s | Now, s | Until all is fetched, s |
|---|---|---|---|---|
| 2 million | 4, busy | 4.7 to 5.1 | 4.2 to 5.5 | |
| 8 million | 4, busy | 18.9 to 20.1 | 5.7 to 7.4 | |
| 25 million | 32 | 21.9, 29.6, 35.3 | 4.1, 4.6, 4.8 | 8.5 to 11.2 |
| 100 million | 32 | Not run: 88 to 141 by a straight line | 5.8, 6.7, 7.1 | 25 |

So at 100 million it seemed about 18 times as fast, and 12 to 24 at the extremes, where the aim was 20. That row alone has the states flushed side by side, which took 16 million on four cores from 6.1 and 9.0 s to 5.2 and 5.4, together with the change below.
These runs checked no answers. A later one at 8 million, on four busy cores, took 6.6 s. Right after it, 1,500 pages of 500 accounts and 4,989 replays were as in the first cluster.

**The straight line flattered us.** At 100 million, by turns, b12e7723 then took 116.9, 98.4 and 99.2 s, and d217731e 6.2, 6.1 and 6.1. That is 16 times as fast. Other tenants slowed the first run. After each, 1,000 random accounts' balances and pages of 100 were as in the first cluster.

About 1.8 s are round trips, and the first flush of 768 states takes about as long. The archive is a quarter smaller: 1,426 MB against 1,878 at 25 million.
Its first snapshots cost more CPU: `backup start` took 13 s either way on 32 cores, but 18 s against 12 on four, at 8 million.
Leaving the spares' flushes for later was undone: once callers came, spares stayed without their index, and `verify` could not finish.

## Left

- **Accounts still go through the log,** as does the log since the snapshots, which is up to 16 MiB for each cell. Where those are a tenth of the rows, no restore can be twenty times as fast.
- Five years are extrapolated. Each store would also read 360 GB of fingerprints, so the link may decide: 10 minutes at 5 Gbit/s.
- An altered object is found only as it is fetched, after the cells have opened, unless the backup's audit has marked it. `--whole` finds it first.
- A restored cell's pages take a read for each volume that has some of their rows, since those volumes carry none.

## When all history is loaded first

- A restore loads all history first, which is far slower, in five cases: with `--whole`; from snapshots that predate the cluster's version 2, which stay in use for up to six hours after `finalize`; if a store cannot read the archive; if the command cannot write its pin; and in cells that a restore of another cut has begun to fill.
- `--unpinned` serves first with only the right to read. Give it only if no cluster writes to that archive any more.
- When cells serve first, the stores read old rows from the archive, and fetch them in the background: into the places of `history`, or without those onto their own disks. Until then, a request for an old row gets 503 `history_unavailable` while the archive is down. A store that cannot fetch them there takes them from the cell's other copies.
- The cluster must have a leader and hold no data, and callers get 503 until every cell is loaded. It retries a failing archive for up to 10 minutes.
- Once a cell has taken up its history, only that cut can be finished. If a caller has written meanwhile, you need a new cluster.
