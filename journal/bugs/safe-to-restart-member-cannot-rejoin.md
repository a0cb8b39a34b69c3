# `--safe-to-restart` passed for a member that could not rejoin

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** A firewall parted one member from two others. `status` had no finding. Once restarted, that member never took part again, as it needs three answers.

**Cause.** Links were judged by site, and members only by the leader's own hearing. Nodes reported the stores that they did not reach, and never the members.

**Fix.** A member also reports the members to which it has no connection. If both ends say so while the leader hears both, that is the risk `member_unreached`. A first draft took one end's word, which is stale for a second after each restart.

**Cost.** None: the ids go in the present list, where an older leader takes them for stores that are down.

**Test.** `TestMembersThatDoNotReachEachOtherAreNotSafeToRestart`.
