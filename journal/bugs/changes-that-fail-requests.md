# Changes that `init` accepted, and that failed requests

An independent tester of the operator's tools found these on ee73f9b, by following the manual.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Removing a gateways' host failed 4 to 18 requests, and its unit restarted it for ever | Stores cut it off as they read the file, before it had drained. It exited with 1 | Stores tell it, and keep its open connections for 30 s. It exits with 0 | `TestAGatewayThatHasLeftMayDrainUnlessItIsRevoked` |
| A host swapped for another never exited | Its name went to the new host in the same run, and removal was judged by name | A gateway stops if its name has passed to another host | `TestAGatewayWhoseHostHasLeftIsToldToStop` |
| A new `ports.store` closed all 256 cells | Peers dropped the old port at once, and a store listened on the new one only after a restart | A node listens on both. Peers keep their connections, and dial either | `TestAChangeOfPortCutsNothingInEitherOrder` |
| A renamed router was never reached | A peer was replaced only if its address changed | It is replaced if its name or host does | `TestARenamedRouterIsReached` |

Giving the new host another name also worked, but changed names that scripts and units rely on, and was undone.

All four took a change for one instant, where files arrive over seconds or minutes. `TestDrawnChangesFailNoRequest` draws changes, and delivers their files in a drawn order under load.

Having `init` refuse every change of ports was simpler, but left no way to make one. It refuses only two things that no order can roll out: a port that a running node still has,
and replacing all of a site's routers at once (`TestInitRefusesWhatCannotBeRolledOut`). Two runs of `init` for each removal of a gateway, one to drain and one to revoke, would have left the key valid whenever the second was forgotten.

A removed host's router had the gateway's fault the other way round: it exited while its gateways drained, and they could make no new connection. It now waits for its senders to leave.

The cost is that a gateway or a router which is removed, and not named in `--revoke`, can use its open connections for 30 s more. It can make no new one. None of these options was measured against another.

A later review proposed to cut a removed gateway off at once. That is the first row's bug again, so the 30 s stay. They admit no withdrawn token: the gateway still gets each roster, and [stores refuse what it has checked by an old one](token-checked-once.md). Only a thief of its key gains, who had the same rights until the removal, and `--revoke` ends those at once.
