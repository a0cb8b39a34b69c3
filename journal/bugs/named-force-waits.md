# A force onto a named empty copy can wait for good

**Found by** seed 21000045014160, one of 79,122 on ad4fd6b. It fails on d8ab982 too. Nothing was lost beyond what the forces had announced, and no answer was wrong.

A cell that had been forced once was forced again, onto a store that the operator named. That had an empty state, and a tail which the first force had given up. It crashed before the plan began, and came back together with three other stores.
The cell stayed closed, and `status` said that no store had the log to keep, and to end the force or make another.

**Cause, from the trace and the code.** `salvages` offers a copy's state alone only if no other copy reaches its tail. Once one does, the named store's only way is through that tail, which a standing force may not take, as it was given up. The other stores keep more, but were not named.

**Not fixed, and no fix was tried.** The state alone could always be offered. That would open the cell empty while a store with nearly all its writes is up, so letting a named force take any copy that keeps more may be the better cure. Either changes what a force keeps, and needs a full run of the seeds.

**Test:** `TestAForceOntoANamedEmptyCopyEndsThoughOthersReturn` is expected to fail.
