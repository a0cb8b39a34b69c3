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
