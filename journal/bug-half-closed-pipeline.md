# A half-closed pipeline is paid after a pause

Open. An independent tester of [the fix for pipelines](bug-pipeline-refused-for-ever.md) found it.

A caller pipelined more deposits than the TCP window holds at a paused gateway, closed its sending half, and went on reading. Those that the window had held back were paid 7 s later, past their time-out of 5 s. The caller got their answers. A full close is safe.

**Cause.** The close waits behind the held-back input. A caller that has only half closed answers the gateway's probe with no reset, and input that arrives after a pause is not charged with it.

**Tried.** 6735e7f charged a pause to all input until the connection was next empty. That refused these, and also every request of a healthy deep pipeline for ever, which was worse.
Charging it for one more window's worth of input was not tried; the caller's own buffer has no bound that the gateway knows.

**Test:** `TestAHalfClosedPipelineThatOverfillsTheWindowIsNotPaidAfterAPause`, expected to fail.
