# The HAProxy example gave up before the gateway

**Found by** an independent reader of the documents.

**How it showed.** A caller may ask a gateway to hold a request for 60 s. Behind the example it got 504 after 15.

**Cause.** The example's time-out was set from the default hold.

**Fix.** It waits for 65 s.

**Cost.** A caller with no time-out of its own waits that long for a frozen gateway.

**Tests.** `TestHAProxyAwaitsTheLongestHoldThatACallerMayAskFor`.
