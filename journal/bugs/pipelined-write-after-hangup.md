# A pipelined payment was made after its caller had closed

**Found by** an independent tester of the edge, and its second shape by an independent tester of the fix.

**How it showed.** A read of a closed cell and a deposit were pipelined, and the socket closed. All 10 such deposits were made 1.8 s later, once the read had been dropped for want of a caller.

**Cause.** Two layers judged the hang-up. The dispatcher dropped the read, but the connection did not learn of that, and it left the time behind a caller's own requests out of a request's age.

**Options.** The first fix looked for the caller after any one request of 0.5 s or more. That missed a write behind many shorter waits: 12 reads of 0.1 s let it through 1.2 s after the close. Adding up the time of all requests was tried next. It broke the promise that a half-closed pipeline is served however long it is. Looking before every write would cost a system call each, and fail callers who half-close after a prompt pipeline.

**Fix.** `conn.deserted` alone decides, and its verdict ends the connection. It is asked whenever a connection's requests have together been held for 0.5 s since it was last asked. A request counts if it met a move, was refused or timed out, or took 250 ms.

**Cost.** One system call for each half second that a connection is held. A caller who half-closes behind such a pipeline has the rest dropped, and is told by `Connection: close`.

**Tests.** `TestAHangUpEndsAHeldRequestAndAllBehindIt`, `TestAWriteBehindASlowAnswerIsNotRunForACallerWhoHasGone`, `TestAWriteBehindManyShortHoldsIsNotRunForACallerWhoHasGone`.
