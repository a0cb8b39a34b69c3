# Revoking a gateways' host left its router's key valid

**Found by** an independent tester of the connectors, as a lead.

**How it showed.** After `--revoke SITE.gateways`, or a gateway's name, the certificate of the router on that host still passed every check. A router's key can write any account, as a gateway's can.

**Cause.** `init` adds that router by itself, so the file of sites does not show it. But revocation went by the names that the operator gave.

**Options.** The manual could have told operators to name it, but forgetting would show nowhere.

**Fix.** Revoking a gateway revokes its host's router too, and `init` lists that among its changes.

**Cost.** One more certificate to copy. Without it the router is shut out, and its gateways call the site's routers.

**Tests.** `TestRevokingAGatewayWithdrawsTheKeyOfItsHostsRouter`.
