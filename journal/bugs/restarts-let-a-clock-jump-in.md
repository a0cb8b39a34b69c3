# Restarting three members let a jump of the clocks in

Found by an independent tester of the cluster's time, before its release.

## How it showed

Eleven nodes had held their time for 100 s when every clock jumped a year ahead. The guarantees promise as long again. Three members were restarted, and entries were dated a year ahead after 71 s.
However long the time had been held, the wait was one minute from the restarts. A rollout just before a jump did the same.

## Cause

A member that restarted took over the others' time, but not its age, so three of them were a quorum with the least patience.
The estimator's test showed a second way: three that heard each other before the other two voted for their own clocks at once.

## Fix

- A reading says how long its vote has been held, and whoever adopts that time adopts its age.
- A member votes for the wall clocks only once it has heard all five without a time, or after a minute. It uses their median meanwhile.

A member that restarts does not learn how long the jump has lasted, so it waits afresh. That errs towards the time that was held. To have a correction believed at once, stop all five members and start them again.

## Tests

`TestMembersThatRestartKnowHowLongTheTimeHasBeenHeld`, `TestAQuorumThatRestartsInAJumpWaitsToHearTheOthers` and `TestAQuorumThatStartsWithoutTheOthersComesToHoldItsTime`.
