# A panic in `Inquiry` failed all that a gateway held

**Found by** an independent tester of the recorded bugs.

**How it showed.** An application's `Inquiry` panicked for one key in a failover, and 178 to 200 of 200 other deposits got 504.

**Cause.** It ran unguarded on the loop that all of a gateway's requests share.

**Fix.** The call is guarded, and its panic costs only its own request.

**Cost.** None outside a failover.

**Tests.** `TestAPanicInInquiryCostsOnlyItsOwnRequest`.
