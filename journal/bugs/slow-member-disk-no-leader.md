# A member with slow syncs left the controller without a leader

Found by an independent tester of strained machines.

## How it showed

On three sites, one follower needed 1.5 s for a sync. The leader's site was killed. Terms rose every second, and 171 cells stayed closed until that disk was quick.

## Cause

The member waited for its disk in its only loop. For that long it sent no status and no gossip, so the others took it for dead: a ballot ran out after 0.25 to 0.5 s, and a leader stepped down after 0.35 s. Each new term asked for another sync.

## Fix

Time-outs that double were the first idea. They were not built: failure detection needs three members' views within 200 ms of each other, which loops that stand still in turn seldom give, and learning a 3 s sync by doubling would by itself use a third of the 30 s.

The loop now never waits for a sync, except once at each boot. `logWriter` writes in the background, and the Raft library runs with asynchronous storage. Votes, acks and the position in a status are held until all earlier writes are durable, a member's own vote and ack included. Held messages are dropped at each rebuild, since they were made for old tokens. So whatever is counted towards a quorum is on a disk, as before, and the specification is unchanged.

A status says whether its sender is syncing. The timers of a ballot, and of a leader whose entries do not commit, stand still while the quorum needs such a member. A member whose disk has finished nothing for 15 s falls silent, which bounds what it holds.

The script's longest gap is now 9.1 s on three sites, and 6.9 s on five with two slow members. In the rig, three members at 3 s commit an entry 9.4 s after the leader's loss. The cost is one hop between goroutines for each Raft write, and one byte in a status. An older member ignores that byte, so the fix is whole once all five are upgraded.

## Tests

`TestMembersWithSlowSyncsElectALeaderThatLasts` failed before. `TestNothingIsAppliedBeforeAQuorumsDisksHaveIt` and `TestRandomFaultsOnSlowDisks` guard safety, and the drill `slow-members` runs processes.
