# Revocation lists did too little, and too much

An independent tester of [the fix for withdrawals](withdrawn-comes-back.md) found these.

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

## Two changes that failed requests

**A host's `count` going between 1 and 2** adds or removes its router, which the site's routers refuse while their files lack it. Its gateways kept to it, on the assumption that it reaches whatever they would.
A router now says when no next hop answers it (`Routes.Stranded`), and its gateways then call the site's routers at once. With the file 40 s late or 10 s early at the host, 0 of 3,964 requests failed, where 4 and 3 had.

Leaving any host's router that is unready needs no new field. But the site's routers are unready while they reconnect after a cut, and every gateway would then add its handshakes. Having `init` refuse would leave no way to make the change.
The cost is that gateways do dial the site's routers while all of those are down. Tests: `TestAGatewayGoesRoundAHostRouterThatIsShutOut`, and the two beside it.

**Replacing every gateways' host in one run** left none ready for 10 s. The old ones drain once one member has the file, and the new ones need it at the stores. Had the old ones waited for their own file, stores would still cut them off after 30 s.
So `init` refuses it, as it does for a site's routers (`TestTheLastGatewaysDoNotDrainOnOneMembersWord`, `TestInitRefusesWhatCannotBeRolledOut`). One site's hosts may all change, since any gateway takes any account.
