# Copies that had each lost a different segment stayed closed

**Found by** an independent tester of the disks, whose damage gathered on all three copies of a cell. Every row was still on two disks, and only a restore could open the cell.

**Cause.** A copy was mended only by a snapshot, and an unsound copy gives none.

**Options.**
- Let an unsound copy give a snapshot. Its hot state may be what is damaged, and the controller would need a rule for choosing it.
- Fetch the segments that `segment.Match` finds equivalent. That needs boundaries in common, which copies have only at the ends of long blocks.
- Rebuild the lost segment row by row. This was chosen, since it needs neither.

**Fix.** A copy that has been unsound for 5 s, with no snapshot arriving, borrows from the other two every segment that overlaps what it lacks. It leaves out the rows that its own neighbouring segments have. What remains must have the digest that its own header asks for, or nothing is written. The usual check then finds the copy sound again. The protocol and the controller are unchanged.

**Result.** On three sites, with a different segment removed or flipped on each store, the cells served within 7.1 s of a restart, and within 5.2 s of `verify --all` on running stores. `verify --all` was then sound.

**Cost.** Two kinds of message, which an older store ignores. A loan moves 128 KiB in each round trip, so the largest segment takes about 200 s at 50 ms.

**Limits.** Hot tables and manifests have [a fix of their own](copies-each-lost-hot-rows.md). A cell still needs a restore if its only other segment has rows that the borrower has not flushed, unless another copy can mend itself first.

**Tests.** `TestCopiesThatEachLostASegmentSupplyEachOther` asked only for a snapshot of some copy. It is now in package `backfill`, and asks that all three become whole. `TestNoSegmentIsRebuiltFromAnotherHistoryOrFromTooFewRows` is its opposite.
