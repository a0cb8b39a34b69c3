# A store that panicked hung, and beat as up

An independent tester of the operator's tools found it. After a panic in the store's loop the process stayed, logged nothing and kept beating, so nothing restarted it. Four such stores closed their cells for good.

**Cause.** A panic runs its goroutine's deferred calls before it ends the process. The loop had deferred a wait for the goroutine that follows the load, which ends only with the store. That goroutine returns at once
with three threads or more, so only small stores hung. The first test missed this, and passed without the fix on a larger machine.

The backup's coordinator and uploader deferred the same wait. The store, the member and the gateway deferred the closing of parts that wait for their own goroutines, and a connection deferred a call of its handler.
Any of those can need a lock that the panicking code still holds.

| Option | Verdict |
|---|---|
| Cancel a context before the deferred wait | It still waits for goroutines that may need the lock, or a disk that has stalled. |
| Recover at the top of each goroutine, and exit | The deferred waits beneath it run first. |
| Defer no wait | Chosen. Each is called on the way to the return. It costs nothing. |

**Tests.** `TestPanicInTheLoopEndsTheProcess` runs the loop in a process of two threads. `TestNoPanicWaitsForOtherGoroutines` reads the source for deferred waits, and found ten.
It knows the parts that wait by their names, so a new one must be added to its list.
