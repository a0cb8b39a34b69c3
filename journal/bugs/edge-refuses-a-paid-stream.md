# The HAProxy example called paid deposits refused

**Found by** an independent tester of the edge.

**How it showed.** A gateway was killed with deposits in flight behind the example. All 20 had been made, and all 20 callers got `REFUSED_STREAM`, which means that nothing was done.

**Cause.** The example took HTTP/2 from callers. HAProxy ends a request quietly when its server closes without an answer, and its HTTP/2 spelling of that is `REFUSED_STREAM`.

**Options.** The tester tried `http-reuse never` and `option http-server-close`, and neither helped. Telling callers to distrust the frame would not reach the clients that resend on it by themselves.

**Fix.** The example offers callers only HTTP/1.1, with and without TLS. They see a broken connection, which leaves the outcome in doubt, as it is.

**Cost.** Callers of the example need a connection for each request in flight. Only HAProxy 2.6 was run.

**Tests.** `TestHAProxyNeverCallsAPaymentRefusedThatAGatewayHasRead`.
