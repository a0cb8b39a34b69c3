# A gateway that woke from a pause gave a final 401 to a new token

**Found by** a tester (a model), in the fix that gives 503 at a gateway that is not ready. A gateway was frozen while its links dropped packets, and `apply` added a token. On waking it refused 20 of 20 deposits with 401, which no caller retries.

**Cause.** Its readiness dated from before the pause. `/readyz` already waits for a word from another site in that case, and the refusals did not.

**Fix.** A refusal that a later roster or version could undo waits in the same way. Answering 503 at once would be wrong: an idle gateway of a large site is often without fresh news, and a mistyped token would seldom get its 401.

**Cost.** Such a 401 or 403 can take up to a second at an idle gateway.

**Left.** Behind routers a gateway has only its router's word, and does not track the age of that.

**Test.** `TestAGatewayThatWakesFromAPauseRefusesNoTokenForGoodBeforeItHasNews`.
