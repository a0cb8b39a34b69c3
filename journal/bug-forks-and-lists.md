# Revocation lists did too little, and too much

An independent tester of [the fix for withdrawals](bug-withdrawn-comes-back.md) found these.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A revoked router's key worked again once the router was removed | A draining entry was skipped whole | Only its last generation is spared | `TestARevokedRouterStaysOutWhenItIsRemoved` |
| A file that was tried on one store and undone made all nodes refuse every later one | Its list stayed, and any file had to come from it | A file need only come from the node's file. Both lists stay in force, and a node reports one that takes anything from its file | `TestARevisionThatWasGivenUpKeepsNoLaterOneOut`, `TestWhatAForkWithdrewStaysSoAndIsReported` |
| A fork took a scope that it only lacked | The list did not tell lacking from withdrawn | A token records the revision that last narrowed it | `TestAForkTakesNoScopeThatItOnlyLacks` |
| A secret that passed to a lesser name kept its rights | Scopes went by name | They go by hash | `TestASecretThatPassesToALesserNameLosesItsRights` |
| `init` took an old folder that lacked the admin token or the CA | Any error passed for silence | A 401 names the member's revision, and ids are compared | `TestInitKnowsAnOldFolderThatCannotAskForStatus`, `TestAFolderThatLacksTheMembersCAIsOld` |
| `init` took a metrics port that another node had | It was not compared | It is | `TestInitRefusesWhatCannotBeRolledOut` |

Other options were only reasoned about. Dropping a fork's list would let an old backup undo a revocation. Ignoring a fork's scopes would do so at a gateway that started on the fork.
Refusing on every 401 would stop an operator who has just written a new admin token.

The cost is that a node which has only heard of a revision now takes a file that forks from it, and must be mended as the manual says. What the revision withdrew stays refused there.

Two finds are open, with no fix tried. A gateway keeps to its host's router while that answers, even if the site's routers shut it out: `firstSuffices` assumes that they reach the same.
And when all gateways' hosts change in one run, the old ones drain on the list before stores let the new ones in.
