# A small hot state, and sealed segments

## The problem

Each copy kept all its rows in one Pebble database. Ledger lines and idempotency keys never change, but their keys begin with an account, so every flush overlapped all of history, and compactions rewrote it for ever.
The tables of two copies had nothing in common, so a refill could not go on from another source, and a copy that returned had its whole history compacted and audited again.

## The design

Pebble keeps the hot tables. Each flush writes its append-only rows to a **segment**: a Pebble table, a hash table of its keys, and the digests of its rows, in one file that never changes.

| Question | Answer |
|---|---|
| Identity | The file's name: a range of log positions, and what the rows add to the log's digests. Entries already carry those, so the protocol does not change. A force or a restore uses positions again, with another digest. |
| Agreement between copies | None is needed. Each flushes and merges when it likes, but only at the ends of blocks of a power of two of positions. So any two lists have boundaries in common, and what lies between two is the same if the digests add up alike. |
| Merging | The shortest block that has 16 segments, up to 512 MiB. It waits until the log is a quarter of its length past its end. So a copy that is d entries behind fetches at most about 5d, at any age. |
| Crashes | There is no list of segments to keep in step. A start takes the files that end at or before the database's mark and lie within no other, and their digests must add up to the header's. A flush writes its segment before the header, and a merge deletes its inputs last. |
| Audits | A segment is read back and audited before it is first used, whether flushed, merged or fetched. So no rewriting can lose a row unseen, as a compaction could. |
| Whether a key is new | A filter in memory for each segment, whose cache lines carry checksums. When filters outgrow their room, the segments' hash tables are merged into one index on disk: one read of 4 KiB. |
| A page | A numbered table is hashed by all but its keys' last byte, with the range of that byte. So filters and the index name the segments that have a page's very entries, and the engine needs no notion of an account. |
| A replaced or deleted row | The newest segment wins. Released logs and archives rewrite idempotency keys, so this could not be an error. |
| A changed schema | A table that has rows stays where it is. That costs only speed, and needs no migration. |
| Released folders | The migration that adds checksums writes segments as it goes, so it is still one pass. Its segments all have the state's whole range, and differ in their keys. |

Two things were weighed by argument only. Identical bytes on all copies, with a hash in the log, would let one file come from two sources. But every copy would have to seal at one entry, and no library could ever change its output.
And entries that point to the one before would need no merging. But a restore renumbers positions, an old page would walk the whole chain, and a year would leave 200,000 files in each copy.

## Measured

`BenchmarkHistory` in `internal/store/storage` gives one copy 156,000 accounts, 32 MiB of memory and 1.5 million transfers, which is eleven times that memory. It flushes after each 15,000, as at the full size's peak.
The kernel's cache was not limited, so reads are counted as calls, and the cold times follow an emptying of it. The machine was busy: equal runs differ by a tenth, and pages by more.

Each build ran three times, beside the other.

| For each transfer and copy | One database (a1363f99) | Segments (226d977b) |
|---|---|---|
| CPU of flushes, compactions and merges, µs | 25.2, 23.9, 25.0 | 10.3, 9.7, 10.7 |
| Bytes that they write | 1,265 to 1,310 | 541 to 547 |
| Bytes that stay | 221 | 245 |
| A new key: reads; µs | 0.04; 3.0 to 5.7 | 1.01; 4.3 to 4.8 |
| The newest page: mean reads; their p99 | 1.8 to 2.5; 3 to 5 | 8.0 to 8.4; 15 to 18 |
| Its time, and when cold, µs | 24 to 33; 112 to 271 | 58 to 86; 538 to 1,430 |
| Any page: mean reads; their p99 | 1.6 to 1.8; 3 to 4 | 7.0 to 7.4; 13 to 17 |

The one database's filters still fitted in memory there, and those of the segments, which cover the ledger too, did not.

Single runs of other settings, on the way there:

| Setting | CPU, µs | Written, B | Reads for a page | Page, µs |
|---|---|---|---|---|
| Merging 16 at a time | 9.8 | 603 | 8.2 | 91 |
| Merging 4 at a time | 14.9 | 944 | 7.4 | 75 |
| Never merging | 9.8 | 428 | 15.0 | 177 |
| Zstandard | 27.6 | 434 | 8.1 | 405 |
| Compacting the hot state twice as often | 12.4 | 711 | 8.0 | 82 |

- **Pages lose.** One database keeps an account's entries together, and segments keep them by time. Merging more eagerly hardly helps, since the newest entries are always in the newest segments. A page is a tenth of requests, so by arithmetic, on a long history, it takes back about half of the CPU that flushes save.
  Segments were chosen for what the other design cannot do at all: be copied, backed up and verified once. a1363f99 is the last commit with one database.
- **2 kB a transfer is missed.** Three copies write 1.6 kB, where they wrote 3.9, and the log adds about 0.9 to both, as measured on 37f6551. Only Zstandard comes near, at thrice the CPU.
- **At a calm rate the gain is small,** since flushes are small, and rows are merged more often. With a flush after each 1,000 of a million transfers, one run each, CPU went from 39 to 28 µs and bytes from 1,951 to 1,364. The shape with 1.6 million accounts has not been run.
- Letting only one read in four fill the block cache took a page from 100 to 80 µs.
- A radix sort, with the rows fetched ahead, took sorting from 2.5 to 1.4 µs a transfer. What is left is mostly Pebble's: half a microsecond for each row that it writes.
- Pebble's older blocks of rows were a twentieth cheaper to write, and larger. Their writer also pools channels, which ends any test that runs on a fake clock.

In a lab on four cores, with five stores under `GOMEMLIMIT=160MiB` and 6,000 requests/s, one store was killed for 15 s. One run each, on 6d09c5e8; both passed the check, with no failed request.

| | 256,000 entries | 21 million, 1.3 GB a store |
|---|---|---|
| Stores' CPU for a request, µs | 154 | 161 |
| Largest store's memory, MiB | 113 | 173 |
| p99 of reads and writes, ms | 100, 203 | 102, 207 |
| Restart; until three copies; then until failback, s | 0.36; 3.0; 18.6 | 0.44; 2.0; 21.6 |
| Written by the returning store, MB | 77 | 83 |

The store was restarted without that limit, by mistake. The long history was seeded into ten cells, so few requests met it, and each page lay in one segment.
The refill had no limit either. With the cores half busy, an emptied store refilled 1.35 GB in 19 s with no failed request: about 100 MB/s after the first 6 s.

The larger lab then ran for ten minutes at 3,000 requests/s, with a backup, three stores killed in turn and four runs of `verify`, on cores that were often full. No request of 2.3 million failed, and the check passed.
The first cut took 145 s. `verify` read 128 million keys at first, 1.6 million just after, and 4.6 million six minutes later. With `--all` it read 133 million. The two routine runs still took 36 and 30 s, against 65 and 128.
The stores that kept their limit had live heaps near it, and took three times the CPU of the others: 154 databases cost about 35 MB that no budget counts. [Later runs](memory-limit.md) had a real limit.

## What a page costs

A page opened one of Pebble's iterators for each segment. That caches a table's index only together with its rows, which are seldom read twice, and every read first asked the kernel whether it had the bytes.

A cursor now reads the table's blocks itself, with Pebble's decoders. It always caches the index and never the rows, and asks the kernel only while reads have lately missed. A page that misses goes on to its other segments, so that the disk gets all their reads at once.

| One run each, on a busy machine with [a core lost](memory-limit.md#the-rig) | Pebble's iterator (d6b103ec) | Its blocks |
|---|---|---|
| In a store at 4,000 requests/s for each cell of the brief's size: µs for a page's segments | 37 | 22 |
| `BenchmarkHistory/peak`, with 19 entries an account: newest page, any page, µs | 57, 45 | 50, 28 |
| Its reads for the newest page | 8.4 | 8.4 |
| Rounds of waiting for the disk if none is in memory, by the code | one for each read | three or four |

Half of what is left is the kernel's copying, at 2 µs a read. **A page takes one read for each segment that has some of its entries,** and one more if the filters do not fit. That is 8 to 10 on a long history, and 20 at the 99th percentile.
Fewer would need the ledger rewritten more often, and the bytes to disk are already over their aim.

| Tried or weighed | Result |
|---|---|
| Compacting the hot state half as often | 4% fewer bytes and 4% less CPU at the brief's size, and 9% and 11% at ten times that. Not taken: rows that are not resident would be looked for in twice as many tables |
| A table format of our own | By the profile it would save a third of the CPU of flushes and merges, about 1.5 µs a request. Not built: Pebble's tools read these tables |

**Bytes for a transfer,** over its three copies, at 8,000 a second in four cells: 843 to the log, and 1.0 kB between sites. The benchmark gives 1.5 kB for the states, and 1.8 with 1.6 million accounts.
So 2 kB is still missed, at 2.4 to 2.7. The kernel counted 3.6 kB in that lab, since each sync writes its last page again. [A fuller count](bytes-to-disk.md) is higher.

## Copying, the backup and `verify`

All three rest on one function, `segment.Match`, which says what rows two lists of segments have in common.

| | Choice | Why |
|---|---|---|
| A refill | Large segments come first, from the home and another copy, each claiming the next. An ordinary snapshot follows. | Nothing waits for the second copy, and the hot state is fresh however long the rest took. |
| The backup | It uploads rows, not files. A merged segment goes up only if that saves three quarters of its objects. | The archive stays independent of Pebble. Never uploading a row twice would leave millions of small objects, which could not be listed in a minute. |
| Its retention | A home reuses only the last snapshot's segments, and those uploaded since. | Expiry can be removing neither, so the two need no lock. |
| `export` | It merges a cell's segments through a temporary file. | Reading them in order of age looked enough. But a restored cell has its rows in the order of their loading, and an account's entries must come in order of version. |
| `verify` | The wallet's audit leaves checkpoints at the boundaries that merges will remove last. Any problem falls back to a whole audit. | A checkpoint at the run's own instant would soon lie within a merged segment. With the fallback, only missing a fault can do harm, and the audits in all the wallet's tests are repeated in parts to show that it does not. That found one: a change of status dated before a checkpoint. |

## What a second reader found

| Fault | Fix | Test |
|---|---|---|
| [An announced cut could lose a segment to expiry](bugs/backup-reuses-expiring-segment.md) | Reuse goes by the head, not by a listing | `TestASnapshotReusesNothingThatIsAboutToExpire` |
| A disk that is short of room empties the folder in which two sources leave their segments, so they were fetched again: 23.5 MB for 15.7 | Such a disk fetches from one source | `TestANearlyFullDiskTakesALongHistoryOnce` |
| A routine `verify` called a ledger sound whose times fell across a checkpoint, even after `--all` had found that | It looks up the entry before each account's run. With 500,000 accounts and 130,000 new writes, a run takes 8.3, 8.9 and 8.4 s of the stores' CPU, against 6.6, 6.9 and 7.0, alternating on a busy machine | `TestATimeThatFallsAcrossACheckpointIsFound` |
| It printed the same as a whole run, though damage to an old segment does not show in it | It says how much it left unread | `TestARunSaysHowMuchItLeftUnread` |
| Merges took no notice of the store's pressure | They rest for 3 ms after each step of about 1 ms while it is busy, and 7 while it sheds. The gain has not been measured | `TestMergesGiveWayToCallersAndStillEnd` |

Labs of all three releases were upgraded, once each: stopped or killed under load with a store paused, and with kills during the migration. Each then had a store wiped and another killed, and its old keys replayed.
Their archives, old and continued, were restored and exported. A cell of 3 million entries, whose copies migrated into three parts at different positions, went the same way from 37f6551. Nothing was lost or differed.

## Left

- A cell that lost its new standby still waited for all the log since the first failover. It now [skips that](skipping-log.md).
- The leader still reads all that the newest cut needs when it takes over, and then for a hundredth of its time. A disputed append-only table is still audited whole.
- Copies that were migrated at different positions share their first segments only once both are whole.
- Every segment stays open: about a hundred files for each copy and year.
