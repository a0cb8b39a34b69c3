# A plan on two old disks was promoted after the leader knew better

**Found** by an independent tester, on real processes. A plan began on two old disks while the spare was frozen. The spare woke, and the leader's own status showed it at 5/13 and the next home at
position 4. The plan was promoted all the same, and 85 of 85 cells lost ten deposits.

**Cause.** The floor and the later-copy rule were applied only when a plan was chosen.

**Fix.** A plan on two restarted members is held to both again, from when its next home has its marker until the step that promotes it. If it fails either, it is given up as `log_outdated`.
The cell then reopens on the spare's log or stays closed as `below_floor`, just as if the spare had been heard first. That needs [the marker left behind to count for nothing](failed-plan-hides-writes.md).
Plans on a verified member are left alone: they have every acknowledged write, and the floor passes their marker when they serve jointly.

**Cost.** After a power loss, a spare that returns in mid-plan with a longer log costs one more plan.

**Tests.** `TestAPlanOnTwoOldDisksHidesNoWrite`, `TestAPlanOnRestartedMembersIsJudgedAgain`, and the rule and mutant `judge-again`.

**Not covered.** A spare that is first heard after the promotion has been proposed.
