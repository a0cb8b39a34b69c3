# The example edge and the archive key were unsafe by default

**Found by** a tester, a model, who launched a wallet by the manual. The example HAProxy took tokens over plain HTTP unless `EDGE_CERT` was set. Its script needed the admin token, which can import money and force cells, on the edge machine. A key file that every user could read was accepted, and the manual's command made one.

**Cause.** Each was safe only if the operator thought of it.

| Now | Rejected |
|---|---|
| HAProxy does not start without `EDGE_CERT` and `CLUSTER_CA`, unless `PLAIN_HTTP=yes`. The second hop had the same fault | A warning, which a reload hides |
| The script reads a gateway's `/v1/cells`, which takes any token. A member refused without a leader; a cut-off gateway does not, so the script asks `/readyz` first | A new kind of token for members |
| `init` and `apply` refuse a key file that every user can read or write. A group may read it | Refusing at the nodes too: after an upgrade that would stop the backup and all cold reads |

**Cost.** The script needs `jq`, and makes two calls. Nothing checks the mode of a node's own copy of the key.

**Tests:** `TestHAProxyCarriesTokensUnencryptedOnlyIfAsked`, `TestHAProxysMapComesFromAGatewayThatIsReady` and `TestAnArchiveKeyThatIsOpenToAllIsRefused`.
