# A proxy cached balances

**Found by** a tester who put nginx, with a default cache lifetime, before the gateways. A caller read a balance from before its own acknowledged deposit, and one with no token got 200.

**Cause.** No answer had `Cache-Control`. HTTP forbids a shared cache to store the answer to a request with `Authorization`, but nginx does not apply that rule.

**Fix.** `no-store` is added where an answer is encoded, so no path can omit it and no application can choose otherwise. It costs 25 bytes an answer.
Members had it only on known API calls. It is now set by the server that they share with the metrics, so it covers 404s and the page too. Go's file server strips the header from its own 404, so the page refuses unknown names first.

**Tests:** `TestNoAnswerMayBeCached` and `TestNoAnswerOfAMemberMayBeCached`.
