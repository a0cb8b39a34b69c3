# Nothing checked a running store's log

**Found by** an independent tester of the disks. One bad bit in an old record of each of a pair's logs passed `verify --all`. After a power cut the newest deposit was gone.

**Cause.** Only a start read the log, and at any damage it dropped all of it.

**Fix.** The log is read from the disk in the background and by `verify --all`. A damaged file is due at once, so the collector trims or moves its entries and retires it. A start replays past damage, and keeps each copy's log that still joins its state. It does not keep one that has only a record after the damage: a lost op may have cut back a marker, which would then pass for the later log.

Writing a new log at the start was rejected, by argument: it needs the log's room again.

**A wrong guess.** The scrub first stopped at the last record. The property test showed that a start also reads the padding, and meets a bad sector there.

**Cost.** Up to 4 MiB/s of reading. Damage trims the log early, so a lagging spare may need a difference.

**Tests.** `TestAStoreThatVerifiesStartsWithAllThatItHad`, `TestTheLogIsMendedInTheBackground`, `TestAStartKeepsWhatADamagedLogStillProves`. The script passes. The rule for a start is argued, and is not in the specification.
