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

Option 3 is `go test ./internal/storage -run xxx -bench Write -benchtime 6000000x -cpu 2`. Option 2
was a throwaway benchmark on the same workload, with 2 MiB memtables (32 MiB for the single copy).
With 154 copies the databases are young, about 39,000 writes each: compaction at full history will
cost more, and has not been measured here.

Reads of one copy with 1.5 million writes, all in cache (`-bench Read`): an account 1.7 µs, a fresh
idempotency key 5.4 µs, an account's ten ledger entries 36 µs. The scan is the weak point: in a profile
about half of it was Pebble seeking on each level, and a third searching the buffer.

Owning the buffer also gave one budget for the store, no database until the first flush, and no
write stall in Pebble. Because the database changes only at a flush, `Get` keeps one iterator open.

## What was guessed wrong

- The first scan of a buffer sorted all of it. A follower never scans, so that cost fell on a new
  home as it opened each cell. A scan now sorts a bounded share and picks through the rest.
- Pebble 2.1.7 writes an empty manifest into a checkpoint of a database that has been reopened but not
  yet written. A store that had just restarted could not have served a snapshot. The random crash
  test found it; an export now ingests the applied mark first, and opens its own checkpoint.
- Pebble creates a manifest and the marker that names it with no sync of the folder between. In 9
  of 120 crash histories the marker survived alone, and the state was set aside as damaged. We now
  sync the folder first.
