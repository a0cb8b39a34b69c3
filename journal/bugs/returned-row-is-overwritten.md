# A Machine's callers got each other's rows

**Found by** an independent tester of applications.

**How it showed.** Once rows had been flushed, 35 of 40 callers of a Machine that returned what `Get` gave it got another id's row.

**Cause.** The home kept the returned slice until its entry committed, and the engine read every row from a file into one buffer.

**Fix.** The engine gives each such row memory of its own. The home copies each value that a Machine gets, and each result, batch or acknowledgement that it keeps. Two buffers in turn, which a reviewer proposed, would still fail a Machine that holds three rows, or changes one in place. The simulator wipes each result at the next call, and `kv.Memory` wipes a scan's arguments. A `Get` of a reserved key, which could pass for a scan in the log, now finds nothing.

**Cost.** A copy for each row that is read, and an allocation for each write's result. It was not timed.

**Tests.** `TestAMachineMayReuseTheBufferOfItsResult`, `TestAMachineMayChangeAValueThatItHasRead`, `TestAValueMayBeTheNextCallsArgument`.

## Which loans the tests spoil

| Loan | Ends | In tests |
|---|---|---|
| A Machine's result, acknowledgement or batch | At its next call | The simulator wipes it. |
| A scan's key and value | With the visit | `kv.Memory` wipes them, and the simulator's disks are built on it. |
| A value that a Machine gets | With its call | The simulator runs the home's own buffer, which the next call overwrites. `kv.Memory` cannot tell when a call ends, and gives a copy. |
| A value that a disk gives the home | Never | It is never reused, as in the engine. |
| A draft of a message | With the send | The simulator reuses the same drafts. |
