# Checksums, digests and audits in the storage engine

The engine had to make a copy able to tell by itself that it is wrong: a row that is altered, stale, missing or surplus, in memory or on disk. Block checksums show none of those if the fault comes before the block is written.

## Keeping the hot state from going stale

A row's checksum shows only that it was altered. A hot row can be answered from four places: two write buffers, the image and Pebble. A lost slot in a buffer uncovers a sound, older row beneath it.

| Option | Verdict |
|---|---|
| A digest for each bucket of the image | The image changes only at a flush, so this misses the buffers, and tables that are not resident |
| One mutable table in memory with a digest for each bucket | About 2 bytes a row. But every hot value must then be in memory, or its reads cost a round trip. An application's rows may be large |
| Digests of key ranges, checked against Pebble | A scan for each read |
| **An index from each key's hash to its row's checksum** | Built. About 20 bytes a row, whatever its size. It shares nothing with the rows, so it checks all four places, and absences |

The first three were weighed by argument. A checksum is the low half of the row's hash, so the index's sum must equal the low half of the table's digest, and each Apply compares them. That also shows an entry made from another row than this copy has, with no read.
A key's hash has 64 bits, since with 32 one lookup of an absent key in 27,000 would raise a false alarm in a full-size cell. The index is a Go map. A table of our own could be prefetched, and has not been tried.

A scan cannot see that a row is missing. The standby's check covers that.

## An absent append-only key

`Reread` seeks past the filters, and compares with the usual answer. That left the write buffer, where a lost slot or a flipped key hides a row for up to 2.5 minutes. So each 64 slots have a parity, and a flush checks every row and their sum.
`Reread` still trusts Pebble's block cache. Opening up to ten tables apart for each write seemed too dear on a worker's loop, and was not tried.
Nor does it see a row that a compaction has dropped since the last audit. Auditing each compaction would read its rows twice more, and they are served meanwhile.

## A wrong copy stays wrong

It gets a marker on disk, and heals only by a snapshot or at the next start, which drops all that was in memory and audits the rest. Healing in the running process was the first plan. But an audit passes a table whose filter is wrong, so such a copy would have stood down and returned for ever.

## What went

A state's stamp was a rolling hash of its last 64 entries, and a difference carried a sum of its changes. The total of the digests and the audit replace both.
A difference is audited with its whole base, so a return still takes longer as history grows, as it did when only the base's blocks were read.

## The migration

| Option | Verdict |
|---|---|
| Old rows stay without checksums | Every read has two forms for ever, and the digests need a scan anyway |
| Rewrite the log too | A tail has no state from which to work out digests |
| **Rewrite each state at start; old entries read what they replace** | Built |

The log gets a segment of the new version first. Without it, a released program would take a migrated state for damaged, and set it aside.

One store's folder of 37f6551, with 25.4 million seeded rows in 154 copies, took 13.6, 13.7 and 14.3 s on three cores, from the page cache.
It grew from 1,058 to 1,346 MiB. The check for free space had allowed a quarter, from before there were segments, so a migration could have filled its disk past the point of no return. It now asks for half.

## The audit's pace

It first rested 100 times as long as each step had taken, between two bounds, of which the lower was there only because a test's clock stands still. A step is a fixed number of bytes, so it now rests 100 ms and reads no clock.
An idle store with 11 full-size copies read 69 MB in 25 s either way. It used 0.97 and 1.06 s of CPU, against 0.88 and 0.95 before, in turns on a busy machine.
