# One dropped connection stopped a webhook's events for 16 minutes

**Found by** a tester, a model. A firewall silently dropped the relay's connection to a receiver that offered HTTP/2. The next event came after 963 s, though new connections worked.

**Cause.** A post that times out ends only its stream, and every retry used the same connection. The transport sent no pings.

**Fix.** A connection is pinged after 10 s of silence, and closed 5 s later. HTTP/1.1 had a milder twin, in which each retry took another dead connection from the pool, so a failed post now closes the idle ones. That alone would not do for HTTP/2, where some other post is under way.
Beside it, `Retry-After` was read only as seconds, and HTTP also allows a date. That is now taken, against the answer's own `Date`.

**Cost.** A ping every 10 s on an idle connection, for up to 90 s.

**Tests:** `TestAWebhookLeavesConnectionsThatHaveBeenDropped` and `TestRetryAfterHasSecondsOrADate`.
