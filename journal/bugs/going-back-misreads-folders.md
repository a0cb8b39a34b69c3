# The first release started on later members' folders, and skipped their commands

**Found by** an independent tester of the operator's tools, on ee73f9b.

**How it showed.** After going back to c6eda86, no member refused its folder, and no cell took writes until `recover`.

**Cause.** Commands had gained fields, and the folder's version had stayed at 1. A member also passed over a committed command that it could not read, so its state silently parted from the others'.

**Fix.** A member rewrites its folder as version 2 as it starts, and both earlier releases refuse that. A member that cannot read a command stops.

**Tests.** `TestAReleasedLogSeedsAHistory`, `TestAMemberStopsAtACommandThatItCannotRead`.

Stopping has its own danger: one command past a limit of the decoder would stop all five, at every start. So the leader reads each command back before it proposes it.
