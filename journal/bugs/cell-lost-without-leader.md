# `cell lost` gave an all-clear while the members knew nothing

**Found by** an independent tester of the operator's tools. A force lost a deposit, and `cell lost` listed it. Then all five members restarted and three came back. The command now said that no force awaited a sign-off and no store held lost writes, and exited with 0.

**Cause.** It took any member's status for the truth. One that has restarted has no records until there is a leader, so each store's loss looked like that of a plan which was never promoted, and was dropped.

**Fix.** The list says when the status is in doubt: no leader, or records that are lost, unconfirmed or behind the stores'. The command then exits with 4. The first fix left out the last, and a tester of it got an all-clear in the half second before a new leader has counted what it lacks.

| Option | Verdict |
|---|---|
| Refuse without a leader | Two members that still run have the records, and their list is of use in just such a disaster |
| List all that the stores have set aside | It would call the entries of a plan that was never promoted lost, though they were kept |

**Elsewhere.** `backup start` read the last setting in the same way. The same tester ran it just before a leader appeared: it began an unlinked archive, and the retention fell from 168 to 72 hours. It now reads the leader's status.
`backup status` said that the backup was off, and now says that it cannot tell.
`events` printed nothing, and now warns as `locate` does.
`verify` took the unsigned forces from its last status, so a restart of the members in mid-run could turn `forced` into `sound`. For each cell it now takes the later record of its first and last.

**Tests:** `TestAListIsNotCompleteWhileTheMembersMayLackAForce`, `TestABackupIsNotStartedOnTheWordOfAMemberThatKnowsNothing`, `TestOnlyARunThatReadEveryCopyIsSound`. **Cost:** none.
