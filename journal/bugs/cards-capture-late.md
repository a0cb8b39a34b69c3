# The cards example could capture an expired hold

**Found by** an independent tester of the upgrade, by reading.

**Cause.** A hold with a timer ended only when that fired, which behind a burst of others can be seconds late.

**Fix.** Each write first ends the holds whose timers have no time left, as the wallet does. A read still shows such a hold as open until its timer fires, and a declined capture drops its changes, that ending too.

**Cost.** A write reads each open hold's timer.

**Test.** `TestAHoldWhoseTimerIsLateCannotBeCaptured`.
