# History that leaves the stores

This entry has the volume's format, and the protocol as it was planned. [Another](cold-protocol.md) has what changed as that was built. The [index](cold-index.md) and [pages](cold-pages.md) have entries of their own.

## The problem

Each copy grows by 240 bytes a payment, for ever. At 100 million payments a day, five years are 131 TB. By straight lines from five million entries, a refill then takes one to three days, and a restore three weeks.
The aim is 12 local bytes for each cold payment, with keys that still last for ever.

Copies' segments differ, and a force or a restore uses positions again. So a segment's file cannot be the object, nor its name the object's.

## The volume

A **volume** has the rows of one stretch of a cell's log, in objects of 16 MiB. Package `store/storage/cold` has the layout.

| Question | Answer |
|---|---|
| Names | A random folder for each attempt, and each object's hash in its name. A late or repeated upload can only write the same bytes, and anyone can check an object without a key |
| Checks | The log has the manifest's hash, that has the directories', and those have the blocks'. A CRC inside each block would not show a block of another object |
| One object for all copies | It holds rows, and the log has each table's sum. A copy compares those with its own rows, however they are split into files |
| Encryption | AES-GCM for each block, under a key derived for the folder, with the object and offset as nonce. The log names the key, so none can be left off. Package `sys/keyring` reads the file |
| Finding a block | A local file of directories, at 0.25 B a payment. It is only a cache, and is opened for a read, so volumes cost no open files |
| Several places | A read goes to the next place at a failure, or after 100 ms. It is *damaged* only if every place has answered, and otherwise *unavailable*. An audit mends one place from another, and so also fills a new one |
| Rows that are replaced or deleted | The newest volume wins, as among segments |

A month of real transfers, with UUIDs for keys, has 227 bytes of keys and values a payment, and takes 232 as a segment. The random bits of its two UUIDs are 31.

| In blocks of 32 KiB | Bytes a payment | To compress it, µs | To open a block, µs |
|---|---|---|---|
| Rows as the archive has them, with S2 | 183 | 0.6 | 36 |
| The same with Zstandard, at its fastest | 127 | 3.0 | 81 |
| Shared prefixes left out: plain; S2; Zstandard | 191; 183; 129 | 0.1; 0.4; 1.9 | 0; 21; 82 |
| **And lengths, keys and values apart, with Zstandard** | 122 | 1.8 | 76 |
| The same at its default level; at its better one | 120; 120 | 3.4; 4.4 | 81; 84 |

| Block | 4 KiB | 16 | **32** | 64 | 256 |
|---|---|---|---|---|---|
| Bytes a payment, before the columns | 136 | 131 | 129 | 128 | 127 |
| Local bytes for directories, at 34 a block | 1.58 | 0.40 | 0.20 | 0.10 | 0.02 |
| To open one, µs | 17 | 36 | 82 | 113 | 555 |

Leaving out prefixes gains nothing under Zstandard by itself, but puts a fifth more rows in a block. Columns gain 6%. Fingerprints and [carried rows](cold-pages.md) bring the whole to 192 bytes.
Building, reading back and adopting took 20 to 26 µs a payment, with the test's own rows read three times. That is five minutes of a core for a cell's month.

Tests flip each byte of every object and index file, and cut each at every length. They crash the index at each call to the disk, force fingerprints to collide, and mend objects in SeaweedFS.
Of 20 bugs that were planted, five survived at first, and now have tests. One was a cancelled read that gave a short page from the cache.

## The protocol

This is argued, and its order of steps is [modelled](../spec/README.md#going-cold). Names in brackets are the model's rules. All of it waits for version 2 of the cluster, and for digests that are not provisional.

### The cell's rows

Two kinds of hot row, under a key of Cellgate's own beneath the timers', so that digests, snapshots and differences cover them as they are:

- **The keying:** `cold.Keying`. The home writes it once, with a secret from its driver, whether or not there is `history`. A table joins `Numbered` only if the schema has `Counters`, since a new row must need no lookup.
- **A row for each period:** the mark of the entry that ended it, the cluster's time, the append-only tables' digests there, and later its `cold.Volume`.

### Going cold

1. **The home ends a period** with an entry, once it has rows and has lasted `local`, or a thousandth of the history's age if that is more. The first has all that came before. Every copy cuts a segment at that entry, and never merges across it.
   Boundaries of the merging grid would not do: a copy may have merged across one before it hears, and rows carry neither position nor time. So a store has one to two times `local` of history.
2. **The home's store builds,** once the period ended `local` ago and the copy has adopted all before it: `History.Build(set.Between(from, to).Changes)`. That returns only after every place has given all of it back [read-back]. Each attempt has a new folder [fresh-name].
   It goes on though the home moves, and is done one cell at a time, giving way as merges do. If it fails, the segments stay, and a finding stands.
3. **The present home names the volume** in the period's row. It refuses unless that is its first period without one, with the same mark and digests [same-period], and `Config.Accepts` passes. The tables' digests do not change: they count all rows, cold or not.
4. **Each copy adopts it** by itself, once that row is flushed [flush-first]: `History.Adopt` with its own rows, and then `Compact`. Rows that differ are an audit's failure. A place that is down, or a key that is lacking, only delays it.
5. **It drops the period's segments** after that has returned [index-first], and swaps the set and the history in one step.

No list of adopted volumes is kept. A start calls `cold.Open`, passes over segments within the adopted periods, and demands that the last one's digests and the other segments add up to the header's [start-adds-up]. So a lost index is damage, and never "absent".

**Nothing is ever deleted from a place** [keep-objects]. An old disk or a cut may name a volume that the live log does not. Failed attempts leave folders behind, which are only counted.

### Reads

A read looks in buffers and segments, and then asks `MayHave`. That is a local read, and misses as any other. If it is true, the request is parked with a `Miss` whose `Fetch` calls `Get` or `ScanRun`, and keeps the rows for that request. The worker never calls a place.

- A match sets `MayMiss`, so that writes are tried dry first. One that meets a match while it runs is undone as a failed call, and runs again.
- These fetches have a queue and a limit of their own, and are no sign of a stalled disk. `ErrUnavailable` gives 503 `history_unavailable`. `ErrDamaged` gives that and a finding. Neither makes the copy stand down. Timers and messages wait.
- A run's scan asks cold history only at the first number that the local rows lack. Otherwise a page that is all local would match its group, and fail with the places.
- **The standby calls no place for a row that the home has found.** If it lacks that row locally, a match in its own index is enough. If the home found *none* and its index matches, it fetches, which happens about once a year. The wire does not change.
- An audit, in a dispute too, is of the local segments and `Index().Audit`. One store for each cell runs `AuditVolume` slowly, and at once for an object that a read has suspected.

### Copies, forces and `verify`

| | |
|---|---|
| A snapshot or a difference | Lists `Index().Files()` with the segments, both held at one instant [one-instant]. Runs have the same names on any copy, so they are reused and fetched from anywhere as segments are. It is installed after `Open` and `Audit`, and needs no place. `Restock` follows |
| A spare, or a store that was away | Learns of volumes from the log, and adopts them in order |
| An old disk | Is whole in itself, since no object has gone |
| A force | May go back to before a volume was named. The period is then built again, in another folder. `Open` uses no run of another history, and `Tidy` removes it. `cell lost` passes over the periods that both states have |
| A damaged index | Another copy's files. If none has them, `Adopt` with no rows makes it again |
| `verify`, exports and events | `Scan` by volume. The ends of periods are the lasting checkpoints. Cold rows are read once for a cell, and not by each copy |
| A new place, or a new region | `AuditVolume` over the old and new places together, before the old are let go. Names have no cluster's id, so a restored cluster shares them |

### The backup and a restore

**The archive's segments become volumes too,** made by `BuildAlone`. If it kept its format, a restore would still load 45 days through the log, which is 13 hours by the same straight line.
That takes 135 to 158 bytes a payment in place of 183, and several times the CPU. Earlier archives restore through the log, as now, and then go cold as one period.

**The backup holds all that it needs, and pins nothing.** A snapshot has the keying and the periods, the index's files, the later segments, and a copy of each adopted volume. It lists a volume in place of its rows only once the archive has that [archive-first], which `AuditVolume` sees to.

A restore loads the hot state and the later log, and then writes the periods' rows, with one for each of the archive's segments. That entry adds their digests, as negative removals. The order matters, or each row of that log would be looked for in a place.
The pair fetch the index's files and adopt the rest with no rows, and only then may the cell open. Any other copy takes a snapshot. The archive is one more place until the audit has copied everything to `history`.
Without `history` it stays one, so the restore marks those folders against expiry, and a finding stands.

## Left

- A build does not resume. The first of an old cell is all its history, and takes five hours of a core for five years.
- Cold rows cannot come back to the stores, and a key cannot be retired, since no volume is written twice.
