# A reload while lookups failed took every gateway out of HAProxy

**Found by** an independent tester of the connectors. It came with [an earlier fix](edge-and-units.md), and was never released.

A site was lost, and lookups failed for 10 s. The failover changed the map, so the documented loop reloaded HAProxy just then. No write passed the edge, even 40 s after lookups were back.

**Cause.** A name that did not resolve started as down, so that one lost name could not stop a reload. HAProxy looks names up only as it starts, and the map did not change again.

| Option | Verdict |
|---|---|
| Fail the reload, as ee73f9b did | The old process serves on, but one lost name freezes the map, and stops any start |
| A `resolvers` section | Not built. It does not read `/etc/hosts`, so it would take down gateways that are named there |
| Reload for as long as any name lacks an address | A reload every few seconds, for all the days that a site is lost |
| **Fall back on the saved address, and reload once a missing name resolves** | Chosen |

**Cost.** `update-map.sh` needs `awk` and `getent`. The same tester saw that a server's name, which holds its address, cannot have brackets. An IPv6 address is accepted without them.

**Tests:** `TestHAProxyKeepsItsAddressesThroughAReloadWhileLookupsFail` and `TestHAProxyIsReloadedOnceANameResolvesAtLast`. In the tester's case 20 of 20 writes now pass.
