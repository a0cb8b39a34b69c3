# A bad sector under `reservation` kept a store from starting

Found by an independent tester of disk faults.

**How it showed.** After a power cut the store exited at each start with an I/O error, and 171 cells stayed closed.

**Cause.** Wrong bytes in that file were taken for an empty disk's, but a read that failed was returned.

**Fix.** Both now make the store blank, which is always safe. The file is replaced when a leader vouches for the store.

**Test.** `TestAReservationThatCannotBeReadStopsNoStart`.
