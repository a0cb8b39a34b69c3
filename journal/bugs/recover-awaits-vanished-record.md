# `recover` waited for a record that no store had any more

**Found by** the simulator, with its limits shrunk (`small-limits`, seed 71000000000342 at 42489090).

**How it showed.** One store alone learned a cell's promotion, and then lost its disk, as the members went back to backups. The members heard of that epoch all the same. `recover` was refused from then on, since "no store has sent the latest record", and two cells stayed closed.

**Cause.** It waited for the record of the highest epoch that the leader had ever heard of, from any life of any store.

**Fix.** It waits only while a store that is not excused still reports a later epoch than the record in hand, and warns if one has vanished. A leader that had missed that word would have gone on in just this way, so no rule of the model changes. The leap still passes the vanished epoch, and what was heard to be committed still sets the floor.

**Test.** `TestARecoveryWaitsForNoRecordThatEveryStoreHasLost`. The seed passes too.
