# A router that woke took its pause for a queue

The drill `site-router` missed its limit of 1 s in two runs of four on a busy machine. No caller in it hangs up, so [hurried attempts](hurried-attempts.md) were not the cause.

- In one run (1.89 s) the load generator sent late by up to a second, to all five sites at once. No gateway took over 0.90 s.
- In the other (1.62 s) one site's requests for one store queued for a second, just after its router had been woken.

**Cause of the second.** A woken router reads requests that are as late as its pause, and takes that for the delay on the way in. Its senders come back with new windows, which do not yet stamp requests,
so that one measurement passed for a standing queue, and set a limit. A build that logged limits showed over 40 in 60 wakings of lightly loaded routers, each with a delay equal to the pause.
With that build the drill failed 3 times in 11, and each time a host's router queued behind such a limit. The model, with one guess at the drill's shape, showed no such wait.

**Fix.** A queue keeps delivering, so a delay counts only since the last 400 ms in which no request came at all. The same 60 wakings then set no limit, and 11 runs of the drill beside those others all passed, in at most 0.89 s. Ignoring such requests instead would blind a full node for as long as its queue.

**Cost.** After such a gap, a true queue on the way in shows at the pace of the clock, and not at once. **Test:** `TestARouterThatWakesDoesNotTakeItsPauseForAQueue`.
