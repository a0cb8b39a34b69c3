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

Ignoring such commits in a cell that has been forced should end it. We did not try that: it would also blind any cell that was ever forced, and there was no time left to test a looser rule. The fix stays, since the old bug lost writes and this one loses time.
`TestAForceEndsWhatAMemberKnowsOfALostHistory` is expected to fail. It was not shown on processes.
