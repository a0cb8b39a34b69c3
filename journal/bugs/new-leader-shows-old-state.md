# `backup stop` skipped its last cut on a new leader's word

**Found by** an independent tester of the backup, once in 18 rounds. All five members restarted under writes, and `backup stop` ran at once. It exited with 0 and no warning, and the archive lacked 158 writes that had been acknowledged before the command.

**Cause.** A member's status named it leader from the moment of its election, before it had applied its log. After a restart that can be short of the latest changes, here the backup's start. `stop` saw a leader with no backup, and so nothing to wait for.
The tester's guess came from reading. The members' rig confirmed it at the first try: the new leader knew 1,280 of 1,281 events.

**Fix.** A member names itself leader only once it would take a change, which already had this rule. That mends every command that trusts a leader, among them `backup start`, `restore` and `cell lost`. A check in `stop` alone would have left those.

The tester's case then passed 11 rounds of 11, which alone proves little.

**Test:** `TestAMemberCallsItselfLeaderOnlyOnceItKnowsEveryChange`. **Cost:** `status` shows a new leader one round trip later.
