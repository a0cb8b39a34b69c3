# A new leader halted a plan, and its cell never opened

**Found by** a fresh simulator seed, 912348 on be58afb. Every store stayed in a plan's epoch while the record moved on, and `status` waited for the pair to seal.

**Cause.** A plan had committed and reached the stores, and the members then had no settled leader for seconds. The next one decided before it had applied its log, so it took the plan for a lost record, and halted it
to prepare a `recover`. A moment later it had caught up. Only a leap ends a halt, and nothing called for one. Restarting the stores would have cleared it.

**Fix.** A leader halts a cell of which stores know more only once a quorum has confirmed that it leads and has applied all, which it already checked before raising `records_lost`.
Leaping whenever a store reports a halt was rejected: a halted store that the record does not name sends no report. Waiting only for the leader's first entry would miss one that has been deposed unawares.

**Cost.** `recover` may be possible one round trip later. **Test:** `TestALeaderThatMayOnlyTrailItsLogHaltsNoPlan`. The seed passes on be58afb with the fix alone.
