# A pipelined write had the wrong age

An independent tester of overload found three faults in [the fix for stale writes](stale-writes.md).

| How it showed | Cause | Test |
|---|---|---|
| An idle gateway refused the third or fourth of ten payments sent before a half-close. ee73f9b made all ten | The age included the time behind the connection's own requests | `TestWritesBehindAHalfCloseAreServedHoweverLongTheyTakeInAll` |
| A payment with a time-out of 0.5 s was made after a pause of 4 s, if it had `Expect: 100-continue` or another request came behind it | `100 Continue` passed for an answer, and the kernel dates only the newest byte | `TestNothingStartsATimeOutAgainAfterAPause` |
| A caller sent 190 KB to a paused gateway and closed. Its first payment was made 8 s later | The close was still in the caller's kernel, behind the full window | `TestAPausedGatewayFindsACloseBehindAFullWindow` |

All three took the kernel's view of the connection for the request's. That holds only for a request with nothing before or behind it.

## The fix

The event loop keeps a clock that runs only while it is absent, which is a gap of 250 ms between two looks at its sockets. Each connection notes the reading at which it last had no input.
The difference bounds how long any of its requests was neglected, and leaves out the time in its own queue. A request that is alone still gets the kernel's exact age.

If a neglected write has unread input behind it, the gateway sends `HTTP/1.1 `, with which any answer begins. A closed socket replies with a reset, and the write waits 0.5 s for that, once for each pause.

| Other option | Why not (reasoned, not built) |
|---|---|
| Count only from the previous answer | A payment behind a health check would pass after a pause (`TestAWriteBehindAnotherIsNotRunAfterAPauseForACallerWhoHasGone`) |
| Receive timestamps | The kernel merges queued segments, and keeps the later time |
| Wait for the close, with no probe | It comes only once all the input has been read, which has no bound |
| Refuse a neglected write that has input behind it | Any pause of 250 ms would end the batch of a caller who is still there |
| Probe with an unasked `100 Continue` | A simple client would take it for the answer, and match each later answer to the wrong request |

The first fix had passed over the loop's own clock, since that misses the listener's queue and the lobby. A new connection now starts from the reading at which that queue was last empty, and the lobby's time is added.

## Cost and limits

An idle gateway wakes ten times a second, and sets a timer whenever it waits. A request costs a few atomic loads. Neither was timed.

The bound errs towards refusal. Requests that were pipelined at the very end of a pause are charged with all of it, and get 429 if their time-out is shorter.
Later ones are not (`TestAPauseIsNotHeldAgainstLaterRequests`), which took [another fix](pipeline-refused-for-ever.md) for a pipeline that never empties. A close that is stuck behind a full window while the gateway holds a request, and is not paused, shows only at that request's answer.
