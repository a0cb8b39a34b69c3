# A half-closed pipeline was paid after a pause

**Found by** an independent tester of [the fix for pipelines](pipeline-refused-for-ever.md).

A caller pipelined more deposits than the TCP window holds at a paused gateway, closed its sending half, and went on reading. Those that the window had held back were paid 7 s later, past their time-out of 5 s. A full close was safe.

**Cause.** The close waits behind the held-back input. A caller that has only half closed answers the gateway's probe with no reset, and input that arrives after a pause was not charged with it.
The gateway cannot tell where the held-back input ends and new input begins.

| Option | Verdict |
|---|---|
| Charge the pause to all input until the socket is next empty (6735e7f) | Refused these, and also every request of a healthy deep pipeline for ever |
| Charge it for one more window of input | Not built. The caller's own buffer has no bound that the gateway knows |
| Read on into memory until the close shows | Not built. It needs a limit, and a rule for input past the limit |
| Close at the first request that expired unread | Not built. It misses payments that are behind health checks, or behind requests with long time-outs |
| **Keep the pause in doubt, and close the connection when the doubt matters** | Chosen |

**Fix.** If the window may have been full, later writes are served only while their time-outs outlast the pause. The first that might not gets 429 with `Connection: close`, so HTTP itself tells the caller that none behind it was run.
A new connection has no doubt, so nobody is refused for ever. Half a second of silence ends the doubt too, as held-back input would have come by then.

**A wrong guess:** the test that held this as a known bug counted the one write that its rig spends on the pause, so it could never have passed. It now leaves that out, as its neighbours do, and finds 831 and 867 late writes without the fix.

**A tester of the fix** got past it with a first body of 50 KB, 80 ms away. Only what was still queued at the first answer had been measured, and that body had emptied the window. Even callers who had closed were paid,
since an empty socket was taken to hide no close. Both now go by all that has come since the last answer (`TestALargeFirstBodyDoesNotHideAFullWindow`).

**Cost.** A write of 32 KiB or more that lay through a pause waits 0.5 s for a close. A caller that keeps 32 KiB or more in flight must connect again, once, after pauses that add up to its time-out.

**Tests:** `TestAHalfClosedPipelineThatOverfillsTheWindowIsNotPaidAfterAPause` and `TestAWriteThatAFullWindowHeldBackEndsItsConnectionOnceItsTimeOutMayHavePassed`. On processes, none of 8,000 such deposits was paid.
