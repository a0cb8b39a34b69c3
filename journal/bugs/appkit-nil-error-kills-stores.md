# One request's panic killed three stores

**Found by** an independent tester of applications.

**How it showed.** A write returned a nil pointer as its error. Three of five stores died in turn.

**Cause.** appkit called the error's `Unwrap` after its own guard had ended, and the store guarded no call of an application.

**Fix.** appkit reduces an error to plain values within its guard. The home also guards every call of a Machine: a panic undoes the entry and opens the Machine again, as for one that is too large. Treating it as `ErrMachine` would have moved the cell at each retry. A panic of the store's own, beneath a Machine's call, still stops it. Tables, audits and guessers are wrapped as the store starts. `Counters` are guarded in writes, but not in `cell accept`.

**Cost.** A deferred call for each call. A panic in `Open` still keeps its cell from serving.

**Tests.** `TestAnErrorWhoseMethodsPanicFailsOnlyItsRequest`, `TestAMachinesPanicCostsOnlyItsCall`, `TestAPanicOutsideTheMachineIsAnError`.

## The same slip in a bare Machine

An independent tester of this fix returned a nil `*strconv.NumError` from `Execute`, and three of five stores died: the home called `errors.Is` outside the guard. A plain error, such as one of `strconv`, had every copy set aside as damaged in turn.

The guard now replaces each error by its text and the causes that the home knows. It counts against the copy only if the state gave that call an error. The cost is two allocations for each error. `TestAMachinesOwnErrorNeitherStopsTheStoreNorCondemnsTheCopy` shows both.

## A panic in Open

The store lives, keeps its copy and stands down, so the cell goes to another store, which in an upgrade may run a program that opens it (`TestAPanicInOpenLeavesTheCellToAnotherStore`). If every store's program panics there is no Machine to answer with. The cell then stays closed, and was paired again and again with no pause. A plan whose next home has stood down twice now waits a second, as one does for a missing report (`TestACellThatNoStoreCanOpenIsNotPairedOverAndOver`). While that store's probation lasts, a failover that has no other next home takes that second too.
