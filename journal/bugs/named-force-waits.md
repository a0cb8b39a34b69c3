# A force onto a named empty copy can wait for good

**Found by** seed 21000045014160, one of 79,122 on ad4fd6b. It fails on d8ab982 too. Nothing was lost beyond what the forces had announced, and no answer was wrong.

A cell that had been forced once was forced again, onto a store that the operator named. That had an empty state, and a tail which the first force had given up. It crashed before the plan began, and came back together with three other stores.
The cell stayed closed, and `status` said that no store had the log to keep, and to end the force or make another.

**Cause, from the trace and the code.** `salvages` offers a copy's state alone only if no other copy reaches its tail. Once one does, the named store's only way is through that tail, which a standing force may not take, as it was given up. The other stores keep more, but were not named.

**Two cures were weighed.**

| Cure | |
|---|---|
| Let a named force take any copy that keeps more | It saves writes here. But an operator names a store because the others are thought wrong, and had the store not crashed, the force would have opened the cell on it. A crash must not change whose data is taken. |
| Keep offering the state alone | **Chosen.** The force does exactly what it announced. It is offered only when a standing force has no other way, so no run that ended before goes differently. It covers a state that is not empty, and a force that named no store, too. |

The first version offered every store's state. The trace `force_tail` caught that: an empty state on another store stood in for the named one, and gave up a tail that nobody had agreed to lose.

**Tests:** the seed, in `TestAForceOntoANamedEmptyCopyEndsThoughOthersReturn`, and `TestAForceKeepsANamedStateThoughAnotherCopyComesToReachItsLostTail`, which does not depend on a seed's meaning.
