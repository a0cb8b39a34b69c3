# A gateway reset a stream that it had reset

**Found by** an independent tester of b12e7723, from RFC 9113. h2spec covers neither part, and no real client was seen to suffer.

1. After `REFUSED_STREAM`, each DATA frame that was already on its way got another reset, with `STREAM_CLOSED`. A client that kept the last code would lose the promise that its request was not acted on. Streams past a GOAWAY got such resets too.
2. A new initial window could take an open stream's past 2^31 - 1.

| For the first | Verdict |
|---|---|
| Discard frames of every closed stream | The RFC allows it, but RFC 7540 and h2spec want `STREAM_CLOSED` after the client's own reset |
| Remember the streams that were reset | It needs a bound, and is wrong past it |
| **Remember the highest** | Built. One number, which errs only towards discarding |

For the second, the open streams are searched once for a SETTINGS frame, and only if it raises the window.

**Tests:** `TestFramesThatCrossAResetOrAGoAwayAreDiscarded`, `TestAnInitialWindowMayNotOverflowAnOpenStreams`. The tester's frames get the right answers from a real gateway.
