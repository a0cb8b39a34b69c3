# A store exited when its cells' growth filled its disk

**Known** from the documents' own limits. A full store got no more copies, and at half its reserve it stopped following as a spare. Its homes and standbys went on growing until a write failed.

**Fix.** A store with no room beyond its reserve is *overfull*. Its spares count as lost at once, so they go to stores that have room, and it erases each as soon as the record no longer names it. That pauses no cell, and it stops when there is room again:
in the trace, 8 copies go for a shortfall of 3. If it is still overfull after 10 s it leaves its pairs, as at an evacuation, and those copies go as spares too. With no room anywhere it ends up holding only spares, which it can stop following, so it stays up.

Treating it as drained was rejected: that changes the wanted placement, and copies every cell away when a few would do.

**Limits.** Copies come back as soon as they fit, so a disk that stays too small sheds and regains a few in turn. If every store is full, or a hold is in force, nothing can move.

**Test.** The trace `overfull`.

## A data limit killed a store at its start

To ask for huge pages a store allocates a quarter of its memory, untouched, and Go ends a process whose heap is refused. It now asks only if one mapping of all that memory succeeds, which covers `ulimit -d`, `ulimit -v` and strict overcommit alike.
Such a store loses the 12% of CPU that huge pages save. Test: `TestAdviceForHugePagesKeepsWithinADataLimit`.
