# Copies that had each lost a part of their hot state stayed closed

**Found by** the author of [the fix for segments](copies-each-lost-a-segment.md), as its limit. With one bad block in a hot table of each copy, or a bad manifest on each, every row was still on some disk, and only a restore could open the cell. That loses the writes since the last cut.

**Cause.** A database was mended only by a snapshot, and an unsound copy gives none.

**Options.** All but the last were weighed by argument.

| Option | Verdict |
|---|---|
| Borrow the damaged file or block | Copies flush and compact at different entries, so they have no file in common |
| Ask the others for the range of keys that is lost | They would read it through their databases. Each flushed table spans nearly all keys, so one lost footer or manifest hides the whole copy |
| Have the controller choose a damaged source | A new safety rule, for a source that still lacks rows |
| **Borrow all tables as they are, and take each key's newest version** | Built. It needs no manifest and no change to the protocol |

**Fix.** A copy whose database has had a fault for 5 s, with no snapshot arriving, fetches the others' hot tables, and the log that they have beneath its own. It reads every block that passes its checksum. The header in a table dates its rows, and an entry's position dates its changes.

A compaction drops deletes, so a key's absence from a copy's oldest tables counts as a version too. That is false if the copy has lost such a file, and nothing shows whether it has. So each copy is believed wholly, only for its rows, or not at all, and one pass adds up all 27 readings. The one that meets the log's digests is written, and audited as a snapshot is.

The new state stands at the copy's own last entry, so nothing changes that the copy has reported. Its worker installs it, and the old one is set aside. The copy that has applied the most can use every table, and then gives the others snapshots.

**Result.** On three sites under load, six cells had a different block, a manifest or a whole table damaged on each store. The longest gap in writes was 7.3 s when all stores were killed for it, and 6.2 s when they ran. No answer was wrong, and `verify --all` was then sound. That was one run of each.

**Cost.** Each attempt fetches two hot states, at 128 KiB a round trip, and needs room for three. A store mends one cell at a time. An older store ignores the new queries.

**Limits.** A copy that was found wrong is not mended, which is for `cell accept`. The first fix had three more limits, below.

**Tests.** All 22 cases of `TestCopiesThatEachLostAPartOfTheirHotStateMakeOneWhole` fail without the fix, and three if absence does not count. `TestNoHotStateIsRebuiltFromAnotherHistoryOrFromTooFewRows` is its opposite. `FuzzADamagedTableGivesOnlyTrueRowsAndKnowsItsHoles` covers the reader.

## Footers, dates and segments

**Found by** the author of that fix, by reading. In each case every row was on some disk, and the cell stayed closed.

| Limit | Cause | Fix |
|---|---|---|
| A table with a damaged footer, index or properties gave no rows | Pebble finds blocks only through those | Blocks are found by their own headers, and ended by their checksums. That replaces Pebble's reader here |
| A table that had lost its first block lost to older rows | It took the date of the table before it | If no reading adds up, it is dated just before the next one, for each set of the copies that have such tables |
| A copy with no header, and a segment's file gone | Only the header said what the segments add up to | The salvage has the digests, from any header or log. It names the missing segment, has it rebuilt, and tries again |

A segment could instead be made from whatever the others have in the gap, and be proved later. A wrong one would then stay in the folder.

**A wrong guess.** The first reader used Pebble's iterator over a block, and passed every test. But a compaction puts a key's older values in other blocks, and the iterator then panics. The fuzz test now has such keys, and lost all 2,000 rows with that reader.

**Result.** On three killed stores, one cell lost every footer, and another every manifest and a segment of each copy. 3211a523 left both closed for the 60 s of the run. They now open within 5 s of the last start, and `verify --all` is sound. That was one run of each.

**Cost.** The reader knows the layout of Pebble's columnar blocks, which the tests would show to have changed. It holds one table in memory at a time. An attempt that fails can take eight passes, where it took one.

**Tests.** Six more cases of the first test, each of which fails without the fix. The fuzz test now demands nine tenths of the rows wherever the damage is.
