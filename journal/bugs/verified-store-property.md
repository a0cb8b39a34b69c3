# Four faults in the check of a store

**Found by** widening `TestAStoreThatVerifiesStartsWithAllThatItHad`, and by reading what it could not reach. It now also cuts each file short, removes it, or makes it fail to open. It takes in empty files, `traces`, the ballast and a kept state, whose cell then returns.

| Fault | Cause | Fix |
|---|---|---|
| A store passed its check, and then started without a copy | Pebble keeps its previous manifest. No check read that, but a start opened every manifest to drop its cache | Only a manifest that a marker names is opened |
| A returning copy counted as complete with a damaged index, and stood down later | A kept state's segments were read before their reuse, but not its index | The index is read too, and dropped if it is damaged |
| A sound copy was called damaged, in one case of some thousands | The check opens the database afresh. The running one deleted an obsolete file between that listing and its use | The check is repeated if a file was missing and the folder has shrunk meanwhile |
| A flipped digit in `lost/` changed an amount in `cell lost`, and other damage dropped the list at the next start | The files had no checksum, and only a start read them | Each has a CRC-32. The store reads them each minute and at `verify --all`, and writes a damaged one again |

Nothing else failed. `verified/` needed no change: its files end in a SHA-256, a bad one counts as none, and `verify --all` reads none.

**Cost.** A return reads its index once. The checksum is a further field of the JSON, which an older store ignores. A list that an older store wrote has none, so only a running store notices that it has changed.

**Limits.** A list that is damaged while its store is down is logged and left out, as before.

**Tests.** The property test, of whose cases 7 failed, `TestAFileThatPebbleDeletesDuringACheckIsNoDamage`, and `TestADamagedListOfLostWritesIsMendedAndNeverMisread`, which flips and cuts at every byte.
