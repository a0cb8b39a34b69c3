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

**Limits.** A table whose footer or index is damaged gives no rows. A table whose first block is lost is dated by its neighbour, which can fail the attempt if it alone has some change. A copy that has lost both its header and a segment's whole file is not mended, nor is one that was found wrong, which is for `cell accept`.

**Tests.** All 22 cases of `TestCopiesThatEachLostAPartOfTheirHotStateMakeOneWhole` fail without the fix, and three if absence does not count. `TestNoHotStateIsRebuiltFromAnotherHistoryOrFromTooFewRows` is its opposite. `FuzzADamagedTableGivesOnlyTrueRowsAndKnowsItsHoles` covers the reader.
