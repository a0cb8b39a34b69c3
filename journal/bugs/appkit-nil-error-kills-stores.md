# One request's panic killed three stores

**Found by** an independent tester of applications.

**How it showed.** A write returned a nil pointer as its error. Three of five stores died in turn.

**Cause.** appkit called the error's `Unwrap` after its own guard had ended, and the store guarded no call of an application.

**Fix.** appkit reduces an error to plain values within its guard. The home also guards every call of a Machine: a panic undoes the entry and opens the Machine again, as for one that is too large. Treating it as `ErrMachine` would have moved the cell at each retry. A panic of the store's own, beneath a Machine's call, still stops it. Tables, audits and guessers are wrapped as the store starts. `Counters` are guarded in writes, but not in `cell accept`.

**Cost.** A deferred call for each call. A panic in `Open` still keeps its cell from serving.

**Tests.** `TestAnErrorWhoseMethodsPanicFailsOnlyItsRequest`, `TestAMachinesPanicCostsOnlyItsCall`, `TestAPanicOutsideTheMachineIsAnError`.
