# One bad sector kept a store from starting

**Found by** an independent tester of the disks. After a power cut, 103 other cells stayed closed.

**Cause.** A start waited without end for any read that failed.

**Fix.** After 3 s, and if the disk reads back what it writes, it goes on. A state that it cannot read stays, unsound, and opens once it can. Setting it aside was rejected: a passing fault of all stores would cost every copy. An unreadable page of the log counts as damaged.

**Limits.** A state whose marker has no exact mark opens only at a later start. An unreadable last page of the log loses its writes on that store, as a zeroed one does.

**Test.** `TestABadSectorCostsAStartOnlyItsCopyAndOnlyWhileItLasts`. The script passes.

This also covers a log that [cannot be read after a failed write-back](../reproductions.md#a-failed-write-back). The store came back with no remount in five runs of five, two of which met damage in the log.
