# A restarted leader reopened old disks, though other members knew better

**Found by** an independent tester of the promises, on 3211a523.

**How it showed.** Three sites lost power. Their members returned on true folders, and their stores on copies made seconds before. If one of those members came to lead, cells reopened without ten acknowledged deposits. The other two members had run throughout, and had heard of them all.

**Cause.** Each member worked out [the floor](two-old-disks.md) from the beats that it had heard itself, and only the leader's counted.

| Option | Outcome |
|---|---|
| Put the floor in the members' log | Rejected by argument: a steady stream of commands, and still behind what a running member knows |
| A member that starts asks for all 256 | Rejected by argument: a large packet among signs of life, and no help to a leader that was only cut off |
| **Members gossip the commits that no store has reported for 0.5 s** | Built |

**Fix.** Each gossip carries up to 16 such commits, so all are told within 0.4 s, and again for as long as no store has them. A leader cannot use what a member out of its reach knows.

**Guessed wrong:** that this was all. One seed of eight still lost the writes. The three had gone on without the two, which began afresh to rejoin them, and forgot all that they had heard. They now keep the commits.

**On real processes** the tester's script lost writes in 25 cells before, and in none after.

**Cost.** One byte a gossip while stores report, and up to about 200 while they do not. It is a new last field, which 7952cbfe neither sends nor reads.

**Test.** `TestARestartedLeaderLearnsTheFloorFromMembersThatKeptRunning`. `TestOldPairs` missed it, as it restarts all the members or none.

## A commit that outlives its force

An independent reader of this fix found what it widens. If the stores and four members go back to folders from before a leap, the fifth knows commits of epochs above any present one. They stop a pair that restarts, and rightly.
But a force's marker is still beneath those epochs, so they stop it again at its next restart. One member's memory could always do that, while it led. Now all learn it, and only a stop of all five at once clears it.

A member also kept only the commit of the highest epoch. So the lost one hid every commit that the cell went on to make, and if its position was low, the first bug above was back. We found that while weighing the options, and a test showed the loss.

| Option | Outcome |
|---|---|
| Ignore commits of later epochs in any cell that has been forced | Rejected. A history that is lost after the force would stop nothing, and the model loses a write. The lost commit would also still hide the new ones |
| Give the force an epoch above the lost ones | Rejected by argument: it would pass the stores' reservation, which the next leap relies on |
| Take such a commit for lost records, and ask for `recover` | Not built. No cell would fail over until an operator came |
| Name the commit in the force's command | Not built. It changes the members' log and snapshot |
| **Keep each commit that no other outdoes, and forget the lost ones after a force since the last leap** | Built |

**Fix.** `facts.Commits` and `rules.GivenUpThrough`. The floor's rule is as it was. A member forgets a commit, and refuses it in gossip, only if all of these hold:

- Its epoch is above the record's, and any that a store has reported, so the present history has not made it.
- The cell was forced since its last leap. Members that lose a history leap before they move a cell, so the force came after the loss.
- The force showed the operator a floor at least as high.

`spec/founding/commits.go` finds a loss or a needless stop without each of its three rules. With them it passes in 193,929 states, and once in 21 million with three epochs to a leap. It has one member, who never trails.

**Cost.** Up to four commits a cell, in memory. After a force that lost writes, gossip carries the last of them until the log has grown as long. No format changed.

**Limits.** A cell can need a second force if a lost commit has the very epoch of the new pair, or if the member that knows it is cut off from before the force until after the next leap.

**Tests.** `TestAForceEndsWhatAMemberKnowsOfALostHistory` and `TestACommitOfALostHistoryHidesNoLaterWrite` fail without the fix. `TestAForceEndsNoHistoryThatIsLostAfterIt` guards against the first option. None of this was shown on processes.
