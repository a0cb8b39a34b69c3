# Reports through routers

## The problem

A gateway sent its traffic and health to its site's member each second. Behind routers it has no link to the member, and the router dropped
the report. `status` then called every gateway missing, the page showed no traffic, and nothing at all knew of a dead router. The simulator has no reports, and no drill had routers.

## The design

Each router sums its senders' latest reports, adds its own health, and sends one message a second to the next level. Passing each
report on unchanged would have been less code, but the member's work would again grow with the gateways.

| A site of the lab | Packets a second from its gateways and routers to its member |
|---|---|
| 24 gateways, no routers | 54 |
| 4 gateways on 1 host, 2 routers | 4.8 |
| 24 gateways on 6 hosts, 2 routers | 4.6 |

These are `data_segs_out` from `ss -ti`, over 10 s on an idle lab, subscriptions included. Routers are reported one by one, to be named, so the bytes do grow with the hosts.

- A sender that changes routers would count twice while its old report stands. So a report ends with its connection. Behind a frozen
  router the connection stays, and its gateways count twice for up to 2.5 s.
- Each level adds up to a second, so `status` learns of a gateway up to two seconds later than without routers.
- A node behind routers lists no unreached stores, as it dials none. The site's routers list theirs.

## What the drills found

- The slowest answer through a router's kill, freeze and shutdown was 0.77 to 0.89 s in four runs, at 500 requests/s on a crowded machine.
- A new router knocks before the stores have read the configuration that admits it. `status` then called it "removed or revoked" for 30 s. A reload now forgets past refusals.
- `retry-storm` failed through routers. It restarts the gateways of a dead site, and demanded writes from them, though their routers were dead too.
  Gateways must not go past their routers, so the drills now count them as lost.
