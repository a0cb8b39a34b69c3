# Two members could get new machines at once through `--revoke`

**Found by** reading the guard on moving members, and by an independent tester of the operator's tools, on real processes.

**How it showed.** For a new machine behind an unchanged host, the manual says to pass `--revoke`. `init` took that for both members of a lost site in one run, though it refuses two new hosts.
If the old machines were only cut off, they and one member without the new file are a quorum, while the new two found a history with the rest. `TestAMembersOldMachineIsInNoSecondQuorum` shows that in the model. The tester revoked three members that were cut off, one in each run, and a balance of 100 was then paid out at two homes. The second run is now refused.

A revoked machine gains no right by it. A node that has heard of the revocation refuses the certificate, however it was withdrawn.

**Cause.** The guard compared hosts.

| Option | Verdict |
|---|---|
| Refuse two revoked members outright | No: two stolen keys must be withdrawn at once. |
| Ask the members before any member is revoked | No: a revocation would wait for a controller that may be down, with no earlier move to wait for. |
| Count a revocation as a move, unless the operator says that the processes have ended | Chosen. |

**Fix.** A member has moved if its old certificate is newly refused. So one moves in each run, and the next waits until three others have that file. `--unchecked` lifts that for revocations only.

Revoked stores at two sites are still accepted. That guard only keeps cells open, and the steps for a stolen key have stopped the stores already.

**Cost.** One more flag when several members' keys are stolen.

**Test.** `TestARevokedMemberCountsAsMoved`.
