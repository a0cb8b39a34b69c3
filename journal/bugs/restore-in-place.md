# Gateways that outlived their cluster

Found by an independent tester, from reports against Kafka's clients. Stores and members were emptied and restored while the gateways ran on. Epochs began again beneath those that the gateways held, so
33 of 82 cells answered 504 for good, while `/readyz` and `status` passed.

**Cause.** A gateway keeps the route with the highest epoch, and nothing told one history from the next.

| Option | Verdict |
|---|---|
| An id for each history, in the records | Exact, but changes the controller's commands and every record, which an upgrade node by node does not allow. |
| Have the restore leap the epochs | Nobody knows how far the old cluster got after its last cut. |
| Fail `/readyz`, or give way, when the source stays behind | A source that is cut off stays behind too, and that is when the gateway's own knowledge matters. |
| **Give way to a table that began after the route was learnt** | Built. A table of routes carries its age. A source that only fell behind is older than the route. |

Forgetting a route is as safe as a restart, which a gateway may have at any time. A store vouches for its table only [once it has heard a member](stale-store-routes.md).
A router that gives way counts its own table as new, so those beneath it follow, 3 s later for each level. The field is zero from earlier releases, and zero changes nothing.

**Tests:** `TestRouteGivesWayOnlyToATableThatBeganAfterIt`, and `TestOperatorsMistakes` with real routers.
