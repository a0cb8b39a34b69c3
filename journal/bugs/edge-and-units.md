# The HAProxy example and the units

Independent testers of the clients and of the operator's tools found these on ee73f9b, with HAProxy 2.6.12.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a gateway's address changed, 20 of 20 requests got 503, through a restart too | The saved state restores a server's address and port as well as its health | A server's name includes its address, names are looked up afresh, and later columns are not saved | `TestHAProxyFollowsANewAddress` |
| 10 of 10 held payments were made 2.9 s after their callers left | HAProxy kept the gateway's connection open | `option abortonclose` | `TestHAProxyPassesOnAHangUp` |
| With three sites lost, the edge refused cells that served | No gateway is ready then | A last backend takes any that answers | `TestHAProxyUsesGatewaysThatAreNotReadyIfNoneIs` |
| One name that did not resolve, as of a lost site, stopped every start and reload. A later tester saw it by reading | An address had to come from the resolver | That server starts as down, [unless it had an address](reload-without-lookups.md) | `TestHAProxyStartsThoughAGatewaysNameDoesNotResolve` |

Dropping the saved state was simpler, but each reload would send callers to dead gateways until their first check. The last backend costs each gateway one more check a second.

The units' restart delay doubled to 32 s, and by a tester's reading systemd never shortens it again. It is now 1 s. That was not run, as the units have never run under systemd. The manual says how to let them write a backup's folder.
