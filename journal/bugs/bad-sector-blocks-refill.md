# One bad sector blocked every new copy of a cell

**Found by** an independent tester of the disks. A home failed to send a snapshot over 50 times in 90 s, and never stood down.

**Cause.** An export reported only the faults of its checks, and not of its reads.

**Fix.** Both go through `Export.readFailed`. A segment of no bytes is checked as it is listed.

**Test.** `TestACopyThatCannotReadItsSnapshotStandsDown`. The script has three copies after 12 s.
