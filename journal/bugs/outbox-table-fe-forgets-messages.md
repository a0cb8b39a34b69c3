# A move lost every message of an outbox in table 0xfe

**Found by** an independent tester of applications.

**How it showed.** With `Tables.Messages` at 0xfe, ten acknowledged messages never arrived after a move. Every check passed.

**Cause.** `Open` and `ScanTable` scanned up to `table + 1`, which wraps to 0 for the last table.

**Fix.** `kv.TableEnd` gives the end of any table. For the last it is the 1,024 bytes of 0xff at which backups and audits already stopped, and a store now refuses a key beyond it. A scan with no upper bound would have touched every reader, and the form of scans in the log. `Open` also refuses tables that overlap or are reserved.

**Cost.** None in format or speed.

**Tests.** `TestAnyPayloadInAnyTableOutlastsAMove`, `TestOpenRefusesTablesThatOverlap`.
