# Recorded limits of the core that were read again, and left

These were judged from the code and the earlier entries. Only the first had a change built.

| Limit | Finding |
|---|---|
| `Cellgate-Site` is empty at a gateway whose file lacks the home | Reproduced in the gateway's rig. Leaving the header out was built and undone: `openapi.yaml` requires it, so a generated client could reject the answer to a payment that was made. The gateway had no name to give. [It has since been fixed](site-header-empty.md) |
| [A restarted log source cannot read](standby-fault-at-failover.md#a-log-source-whose-reads-keep-failing) what its partner lacks | It takes both of the pair restarted. The unreadable entries are then all that could show the partner's disk to be old, so to go on is a force. The guarantees now list the wait |
| [A skipped log](../skipping-log.md#what-it-costs) is on one live disk until a snapshot ends | It is lost only with both disks of the pair that acknowledged it. A fetch of the skipped stretch would shorten the window, and needs a log in two runs |
| On three sites a second new standby takes all the log since the first failover | The only candidate is a holder, and also the only complete copy beside the home. If it skipped, the loss of the home's disk would leave none. It would have to flush, skip, and be able to give its tail up again, in the model first. That also makes the row above common |
| `cell accept` refuses a copy whose account is behind its ledger | Raising the count needs the application's layout of that row, and would leave a balance that its ledger contradicts. It takes the same wrong row on every copy. [Fixed since](accept-refuses-every-copy.md) |
| [`status` showed closed cells as well](open-cell-unheard.md) | No further cause was found. A store that shuts down moves all its cells at once, and a planned move is not called closed for 3 s |
