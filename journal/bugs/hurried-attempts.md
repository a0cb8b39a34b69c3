# Two slips with attempts that were hurried on a guess

An independent tester of overload read both in the code. Each was then shown by a test, and not on processes.

**A departed caller's write was sent again.** A hurried write that a queue refuses sleeps until its caller has outlasted the guess, for up to 5 s, and puts off its next look for the caller until then.
A new route in that time sent it, since the check before each send trusted that schedule. The check now always looks, for a hurried request over 250 ms old (`TestAHurriedWriteIsNotReroutedForACallerWhoHasGone`).

Looking before every send of any slow request was tried first. It also changes what gateways without routers learn of their callers' patience, and one request then failed in `TestThousandsOfGatewaysWithoutRoutersRecover`.
Only hurried requests put off their look, so only they get the extra one.

**A router dropped a slow reply.** It forgot an attempt a second after its time, which for a hurried one is a guess of 0.3 s or so. The caller, with 5 s, then needed another attempt, or was left in doubt.
A router now passes replies back for at least 5 s, and still stops probing for an attempt at its own time (`TestRoutersPassOnASlowReplyToAHurriedAttempt`). Sending both times would have needed a field on the wire.
The cost is that an unanswered attempt with a short time-out stays in a router as long as one with the default, for which its limit was sized.
