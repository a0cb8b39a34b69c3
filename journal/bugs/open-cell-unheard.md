# `status` passed a cell whose home had not taken up its record

**Found** by following up an independent tester's remark that `status` had once shown 243 cells in mid-move as not closed, while they took no write. That run was not kept, so this may not be its cause.

**How it showed.** In a trace, a next home stops receiving once it has done its part, and still beats. The record says `open`. With failovers held, the cell was described as "taking writes" for ever.

**Cause.** An active cell counted as closed only on a fault of a store, or on its home's report in the record's epoch. No report counted as a good one. The rule for failovers already counted such silence.

**Fix.** The cell is closed, as `not_committing`, once its home has gone on reporting an earlier epoch for 2 s. A home that reports a later epoch is left out: its cell serves, and the members are behind.

The other way to that remark is by design: a planned move is not called closed in its first 3 s, and a store that shuts down moves all its cells at once. The simulator later found [four more](status-calls-closed-cells-open.md).

**Cost.** None on the request path. A home whose reports miss the leader for 2 s after a new record is called closed, though it may be serving.

**Test.** `TestAnOpenCellWhoseHomeHasNotTakenTheRecordIsShownAsBroken`.
