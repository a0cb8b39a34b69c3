# A member in a crash loop kept a deaf leader in office

**Found by** an independent tester of the controller, on ee73f9b.

**How it showed.** A member with a full disk was restarted every second, while the leader's site lost large packets. A cell took no write for 41 s, against 3 s with that member down.

**Cause.** Each hello deposes the leader, and the member said one before it had tried its disk. The evidence for yielding takes 2 s, and was cleared whenever the leader was deposed.

**Fix.** A member writes its log before its first hello. The evidence now drains at half the rate, as it does while leading, which covers loops of other causes. The tester's case then took 3.2 s.
Delaying the answer to a frequent booter was rejected by argument: a member kept waiting makes the next restart a founding.

A member that boots well and then dies still costs an election each time. That [no longer starts any verdict afresh](verdicts-start-afresh.md).

**Tests.** `TestAMemberThatCannotWriteSaysNoHello`, `TestADeafLeaderYieldsThoughAPeerKeepsBooting`.
