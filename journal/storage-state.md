# A hash table over Pebble, in place of its memtables

## The problem

A write changes three to five keys on each of three copies, and the whole request should cost about
60 µs. Earlier measurements put a plain Pebble write at 60 to 100 µs a copy, with 38% of a profile in
memtable searches. A store also has about 154 copies. Each needs to be copied, erased and repaired
alone, which suggests a database each, but Pebble has no memtable budget across databases, and
creating one takes several syncs, which must not fall inside a failover.

## Options

1. One database for the store, with a prefix for each cell. Only reasoned about: one bad block or
   one hot cell would affect all, and a snapshot would be a scan instead of hard links.
2. A database for each copy, with its own memtables and no Pebble log. Measured below.
3. A database for each copy, and our own buffer: a hash table that is sorted once, written as a
   table and ingested. Chosen.

CPU of the whole process for one write of three keys on one copy, over 6 million writes, flushes
and compactions included. Single runs with `GOMAXPROCS=2`, on a 32-core EPYC with a load average
above 80, so small differences mean nothing.

| Shape | Option 2, state only | Option 3, state and log |
|---|---|---|
| 154 copies, batches of 1 | did not finish in 170 s | 8.3 µs |
| 154 copies, batches of 10 | 19.3 µs | 7.4 µs |
| one copy, batches of 100 | 19.7 µs | 9.6 µs |

Option 3 is `go test ./internal/store/storage -run xxx -bench Write -benchtime 6000000x -cpu 2`. Option 2
was a throwaway benchmark on the same workload, with 2 MiB memtables (32 MiB for the single copy).
With 154 copies the databases are young, about 39,000 writes each: compaction at full history will
cost more, and has not been measured here.

Owning the buffer also gave one budget for the store, no database until the first flush, and no
write stall in Pebble. Because the database changes only at a flush, reads share one open iterator.

## Reads from memory

With 40 million users, stores that started cold at 150,000 requests/s failed 620,724 requests in a run of 14 s. The traffic is so flat
that most balance reads were the first of their block, and took a system call, a decompression and fresh memory, whose first touch is
slow on a virtual machine. The queues then passed the shedder's limit. Even when warm, Pebble's lookups were 22% of a
store's profile and history scans 12%, nearly all of it waiting for memory.

| Read | Before | Now | Share of a store |
|---|---|---|---|
| An account | Pebble, behind 1 MiB of recent values | A packed hash table of the cell's accounts, about 30 bytes each | 24% to 7% |
| A new idempotency key | An iterator on each level, to reach its Bloom filter | Copies of those filters | 5% to 1% |
| A history page | Sorted runs of the write buffer, merged with Pebble | The newest entries by key, since versions have no gaps; then Pebble alone | 12% to 11% |

The shares are from `perf` at 100,000 requests/s on eight busy cores. The same cold start then failed no request, in four runs with
reference traffic and seven with the peers' workload.

The hash table never changes: a flush makes the next one by copying whole buckets. So followers do no more work for a write, and reads
need no lock beyond the one that they had. Standbys are loaded too, slowly, so that a failover does not begin with a cold start. Until
that ends, half a minute or so after a start, it costs an eighth of a core.

Considered and not built:

- **A cache of accounts, filled by reads.** That is what there was. It cannot help the first read, and cannot say that an account is absent.
- **Our own filter of idempotency keys.** It would have to read every key of the history at each start. The tables' filters are 10 bits a key.
- **Filters by account in Pebble,** which would let a history page skip levels. It changes how keys are split in every table, and so the format.

## Starting

Opening a database for writing syncs several times, and a store did that for 154 copies before it beat. It now opens them read-only,
and each again for writing at its first flush. With four `dd` jobs syncing to the same disk, a seeded store started in 0.18 and 0.16 s,
against 1.28 and 1.59 s. The 17 s once seen on a far busier disk was not reproduced. A test counts a start's writes to databases: none.
The random drill that once took 29.9 s to resume (`--faults 110 --seed 530019988`) took at most 5.5 s on three cores. Much else had
changed by then, so that does not show its cause.

After a crash, a store must also apply again what was only in its buffers. Five stores with 321 MiB of log each, sharing eight cores,
read their logs in 0.9 s and served after 8.7 s. Over half of that work is one read of the log for each append, since the copies'
entries are interleaved. It is bounded by the buffers' budget, and was left.

## What was guessed wrong

- The first scan of a buffer sorted all of it. A follower never scans, so that cost fell on a new
  home as it opened each cell. A scan now sorts only the keys in its range.
- A flush compared keys by their first 16 bytes, and fetched the rest on a tie. One account's keys always tie, so under a hot account
  sorting was 30% of the stores' CPU. Ties are now sorted by their next 16 bytes: 308 ms for 400,000 such keys, against 708.
- Pebble 2.1.7 writes an empty manifest into a checkpoint of a database that has been reopened but not
  yet written. A store that had just restarted could not have served a snapshot. The random crash
  test found it; an export now ingests the applied mark first, and opens its own checkpoint.
- Pebble creates a manifest and the marker that names it with no sync of the folder between. In 9
  of 120 crash histories the marker survived alone, and the state was set aside as damaged. We now
  sync the folder first.

## How the memory is divided, and when states are written

- Changes reach the state's files within 2.5 minutes, or about 6 on a busy store. One that has crashed applies them again from the log. A store spends a quarter of `--memory-mib` on unwritten changes, an eighth on a cache, a twelfth on any cold history, and the rest on the hot state and the segments' filters.
