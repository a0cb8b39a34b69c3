# A node on a forked roster keeps rights that a token has lost

**Found by** a model that read 068a7675 against its journal. The case of the router was found by another, which was mending the first.

**How it showed.** Two copies of the operator's folder can each make a revision. A node that had followed one refused the tokens that the other had ended, but kept a scope that the other had taken. b12e7723 took both.
A router on a fork also passed on only its own roster. So the gateways behind it heard of no later withdrawal at all, not even of a whole token.

**Cause.** When the roster went into Raft, the intersection of rights was deleted along with the gossip of forks, and so were its tests. Only sets that never shrink were still joined.

| Option | Verdict |
|---|---|
| End a token that a fork has narrowed | The first remedy. It is safe, but one stale fork that takes a scope stops the token's service at every gateway that meets it. |
| End every token whose rights differ | Any stale fork would end one that was only widened since. |
| **Keep the intersection, by the token's hash** | Chosen. `narrowed_in` says whether the fork took the right after the two parted, or only lacks it. |

**Fix.** `Withdrawals.Limits` has the most that a secret may do, and is saved with what else a fork has withdrawn. A secret that has passed to another name is still ended, as nothing says on which side that happened. A router passes on up to four forks that it has met, after its own roster.

**Cost.** A limit never lapses, so to give the right back the operator replaces the token, as `status` says. 068a7675 ignores the limits in `followed.json`, as it did the narrowing.

**Tests.** `TestATokenLosesWhatAForkHasTakenFromIt`, `TestARouterOnAForkPassesOnWhatTheClusterWithdraws`, and those of `internal/node/fork_test.go`, which bring the deleted ones back.
