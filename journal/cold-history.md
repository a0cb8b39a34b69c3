# History that leaves the stores

This entry has the volume, the steps of going cold, a copy's part in them, and what it all costs.
Others have the [index](cold-index.md), [pages](cold-pages.md), [the home and the standby](cold-protocol.md), [copies and checks](cold-copies.md), and [the backup](restore-first.md).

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

The order of steps is [modelled](../spec/README.md#going-cold), and names in brackets are the model's rules. All of it waits for version 2 of the cluster.

A cell has two more kinds of hot row (`protocol/period`), so digests, snapshots and differences cover them as they are. The **keying** has the secret of its fingerprints. Each **period** has the entry that ended it, and later its volume.

1. **The home ends a period** with an entry. Every copy cuts a segment there, and never merges across it. The merging grid would not do: a copy may have merged across a boundary before it hears, and rows carry neither position nor time.
2. **The home's store builds** the volume, once the period ended `local` ago. Every place must give all of it back [read-back], and each attempt has a new folder [fresh-name].
3. **The present home names it,** if that is still the same period [same-period]. The tables' digests do not change: they count all rows, cold or not.
4. **Each copy adopts it** by itself, once that row is flushed [flush-first]. It compares the volume with its own rows, and adds it to its index.
5. **It then drops the period's segments** [index-first].

No list of adopted volumes is kept. A start finds them by the index's files, and demands that they and the later segments add up to the header [start-adds-up]. So a lost index is damage, and never "absent".
**Nothing is deleted from a place** [keep-objects], since an old disk or a cut may name a volume that the live log does not.

## In a copy

**The cold history is part of the set of segments,** as its floor. So a read, a view and a snapshot each get both at one instant [one-instant], and steps 4 and 5 end in one swap.

A read looks in the buffers, the segments and the index. If that matches, it fails with a miss, which is fetched off the worker, and the request runs again.
A page asks the index only at the first number that the segments lack. One that is all local would otherwise match its group, and fail with the places.

| The plan | What was wrong with it | Instead |
|---|---|---|
| A copy that differs from the volume has failed an audit | Its rows have just added up to the log's digests. One bad volume would take all three copies out at once | It keeps its segments, and says so. Only a fault in its own rows counts against it |
| The period's digests stand for the dropped rows | A copy cannot tell from them which tables went cold, and they do not follow a `cell accept` | Each volume says what it adds, less any rows that it replaces |
| A cut in the write buffer, like the grid's | That one is given up if a row before it was replaced after it. A period's cannot be, and a spare's buffer may have many | The buffer keeps the version that a period ended with |
| A miss keeps its rows for its request | Requests, timers, batches and the standby would each have had to carry them | One cache of fetched rows, which each new try refreshes. The cache of blocks would not do: 64 statements of 20 blocks each need 40 MB |
| Repairs and `cell accept` need no change | Each could write one segment across the end of a period. Every copy would be refilled with it, and the cell could never go cold again | Both keep to periods. `accept` also reads the cold ledgers, or a count that is behind only those would overwrite them. It first adopts every volume that is named: a copy that had accepted other rows for that period could never do so |
| Compact the index after adopting | A restored cell would open with a read for each of its volumes, for every new key | The last inherited volume and the merge are one step |
| A start checks the volumes' directories | By arithmetic, 9 GB for a store in its fifth year | It lists them, and the slow audit reads them |

Tests cut the power before each of the 146 writes of going cold twice, and fail each for lack of room. Of nine bugs that were planted, four survived. Two now have tests, and one showed a needless condition. The last has one that takes a view in the midst of a restore's flush.

### Statements

A statement searched by halves, one fetch after another, and [missed 300 ms](cold-pages.md#measured). Interpolating by time would take 12 fetches at the 99th percentile of a busy account, which is still too many.
Now both ends are sought in step, and a miss is told the entries of the next three halvings (`kv.Miss`). The hint rides on the error, so a search among local rows pays nothing, and no reader in between has to know.

| `BenchmarkWallet`, five years, 30 ms a call: p99 in ms, and mean reads | 0.45 million payments | 7.2 million |
|---|---|---|
| Any account: before; now | 284, 4.7; **103,** 9.4 | 311, 4.4; **103,** 8.8 |
| The busiest | 406, 9; **129,** 17 | 686, 16; **249,** 23 |

Each eightfold of entries adds a wait. By arithmetic, an account with 80 million takes seven, or about 220 ms on a quiet machine.

## Measured

Both rigs ran on four cores of a busy machine, with a folder for a place.

`BenchmarkColdHistory` ages one copy by periods of 50,000 transfers, among 6,700 accounts. The last period stays local. A full cell's are 240 times as large. These are the slower of two runs.

| Cold payments | None | 50,000 | 500,000 | 5 million |
|---|---|---|---|---|
| **Local bytes for each** (the aim is 12) | | 7.95 | 7.59 | **7.50** |
| The state's memory, KiB, with no block cached | 2,646 | 2,658 | 2,643 | 2,695 |
| Its open files | 18 | 24 | 19 | 19 |
| Opening it, ms | 4.9 | 6.5 | 9.7 | **24** |
| A new key: reads of files | 0.001 | 1.001 | 1.001 | 1.001 |
| Its median and p99, µs | 1.1, 2.2 | 4.0, 9.3 | 4.0, 8.7 | 4.3, 10.5 |
| Its median from the disk, µs | 2 | 82 | 90 | 227 |
| **Any page of 20,** at 30 ms a call: most reads, p99 in ms (300) | 0, 9 | 1, 45 | 2, 58 | 2, **89** |
| Bytes written for a transfer: all; the index | 711; 0 | 716; 3 | 761; 45 | 851; 125 |

- The other run had 13 ms and 91 µs in the last column. A profile gave about 1 ms of the opening to the hundred volumes, and 4.5 to Pebble's manifest, which has a limit.
- **The index costs a new payment 3 µs** at its home and at its standby, or one read of the disk. The filters that it replaces cost none until they outgrow the memory.
- **2 kB for a transfer is missed, and by more.** Three copies write 2.55 kB here, with too few flushes for any merge, which [adds 0.4](bytes-to-disk.md). Each place takes 0.19 more.
- A full cell in its fifth year has 140 times the last column. Only [the index](cold-index.md#measured) was run at that size: 6.4 local bytes, one read, and 197 bytes written with no filters.

`scripts/ageing costs --days` loads a whole lab of 20,000 accounts at 800 requests/s, with `local` at 30 days and no limit on memory. The ends ran twice by turns, at 8fedb8ac. Every check passed, and no attempt failed at a surviving site.

| Entries, and days | 130,000; 18, so none cold | 1.3 million; 180 | 13 million; 1,825 | Ratio (1.2) |
|---|---|---|---|---|
| The median second's p99 of writes, ms | 189, 189 | 189 | 189, 189 | 1.0 |
| Of reads | 89, 85 | 121 | 121, 127 | **1.4** |
| Longest outage, s, with up to 2 from the probes | 2.2, 2.2 | 2.2 | 2.2, 2.2 | 1.0 |
| Largest store, MiB | 202, 204 | 210 | 228, 236 | 1.14 |
| Stores' CPU for a request, µs | 1,011, 969 | 1,109 | 1,146, 1,307 | **1.24** |
| A store's restart, s | 0.30 to 0.35 | 0.32 to 0.35 | 0.38 to 0.47 | **1.35** |
| A store's states, MiB | 21 | 31 | 88 | |

**Reads' p99 is a step and not a slope.** It is probably the pages that a standby must pass to the home, since only that waits for a place. The restart is a slope in the number of volumes, at about 2 ms for each. Each has a row and a file in each of a store's 154 copies.
Periods lengthen with age, so their number grows slowly after the first thousand.

## Left

- A build does not resume. The first of an old cell is all its history, and takes five hours of a core for five years.
- Cold rows cannot come back to the stores, and a key cannot be retired, since no volume is written twice.
- A call that scans a cold table takes a read of each volume for each 128 KiB, and fails if its rows outgrow the cache.
- A copy cannot borrow a lost segment from others that have already dropped theirs. It needs a snapshot.
