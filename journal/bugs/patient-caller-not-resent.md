# A patient caller got 429 beside idle stores

An independent tester of overload found that behind routers, after 2 s of overload by callers who hang up, 14 of 4,800 patient callers waited their whole 5 s for a 429. ee73f9b had none.

**Cause.** A request that was hurried on a guess is sent again once its caller outlasts the guess. The gateway waited by the latest guess, which had meanwhile risen to 4.9 s.

**Fix.** The request keeps the guess that it was sent under. **Cost:** one word in each request; not timed. **Test:** `TestACallerWhoStaysIsSentAgainThoughPatienceHasRisen`.
