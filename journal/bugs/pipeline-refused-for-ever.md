# After a pause, a full pipeline was refused for ever

An independent tester found this in 6735e7f, [the fix for pipelined writes after a pause](pipelined-after-a-pause.md). It was in no release.

A client kept 40 deposits in flight on one connection. After one pause of the gateway for 6 s, or seven for 0.8 s, all of about 8,800 later deposits got 429.
With pauses just short of 5 s in all, 54 were applied and answered 504.

## Cause

A request was charged with every absence of the event loop since its connection last had no input. That fix assumed that such a moment comes soon.
It never does for a client that sends a request for each answer, and keeps more in flight than the reader's 4 KiB.

## The fix

At a connection's first answer or probe after an absence, the loop asks the kernel how many bytes are queued, and marks their end. A request that begins past the mark is not charged with that absence.
TLS reads ahead, so its reads stop at the mark, which gives the mark's place in the decrypted text.

`TestAPauseIsHeldOnlyAgainstThePartOfAPipelineThatHadCome` shows it, with and without TLS: the 100 requests sent during the pause are refused, and the next 300 are served.
On processes, every deposit sent 3 s or more after the pauses was served, with 40 in flight and with 600.

| Other option | Why not (reasoned, not built) |
|---|---|
| Forget the absence after one request, or after a time | The rest of what lay unread would get a new time-out |
| Mark only when the window is not full | A client that keeps the window full would still be refused for ever |
| Mark every connection when the loop wakes | A system call for each connection, when the loop has most to do. And only a connection's holder may count its reads |

## Cost and limits

One system call for each absence on each busy connection, as before, and a few comparisons for each request. It was not timed.

What a full window held back in the caller's kernel is past the mark. That needed [a rule of its own](half-closed-pipeline.md) for a caller who has half closed.
It is not run for a caller who has closed, since the input before the mark is probed or answered first, and that draws a reset (`TestAPausedGatewayFindsACloseBehindAFullWindow`).
On processes, no payment was made for closed callers who had sent 1,500 to 3,500 health checks ahead of 1,000 payments.

A request that is pipelined after the pause, but before the connection's next answer begins, is still charged with it.
