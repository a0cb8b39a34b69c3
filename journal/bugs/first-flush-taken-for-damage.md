# A slow first flush was taken for damage

In a drill on a disk that had stalled, two copies of one cell stood down with "it has no header", and read correctly again five seconds later.

A state's first flush makes its database, and only later ingests the header. The audit in the background began on any state that had a database, 250 ms after it saw one. A flush that took longer was audited with no header.
The same gap kept a copy unsound if a read failed in its first flush, since the check that ends such a fault looked for the header too.

Checks now wait until a flush has ended. `TestAFirstFlushThatStallsOrFailsIsNotTakenForDamage` has both cases.
