# `status` called cells open that took no writes

**Found by** the simulator, once it compared the leader's view with its own writes. It was taught that because a tester's [243 closed cells that were shown as well](open-cell-unheard.md) had no certain cause.

**How it showed.** The check fails if a cell is called open with no write in the 8 s before or after. Under lasting faults of single machines, with holds, evacuations and a store that shuts down, 12 of 150 seeds failed. One of those was the probe's own fault: its writes timed out just before they committed.

**Cause.** There were four, each found when the one before was gone.

| Cause | Seeds that failed before its fix |
|---|---|
| An `open` record counted as proof, though its pair might never reach each other. Each new plan gave a new all-clear. | 11 of 150 |
| A new epoch of the same pair hid the home's last word, that its writes had waited for 7 s. | 1 of 400 |
| A store with a stopped loop counted as stalled only if two other sites were fit to take over. That is a rule for failovers, and says nothing of writes. | 1 of 400, then 2 of 700 |
| Any move for a planned cause was excused for 3 s, even of a cell that had been closed long before. A store that shuts down gives that cause to all its cells, which fits the tester's sighting. | 1 of 700 |

**Options.** Asking only for the home's report in the new epoch left 8 of 400: a home reports before its standby has answered. Asking for its `Ready` would call a cell closed all through its standby's refill.

**Fix.** A new pair counts once its marker is committed. The home's last word counts for its whole term. A store that has halted closes its cells however the others fare. Only a cell that was serving can be `moving`; gateways hold its requests for longer than those 3 s. The judgement moved from the process into package `failover`, where the simulator can call it. 1,000 seeds then passed.

**Cost.** None on the request path. After a failover, `status` lags the reopening by one beat.

**Tests.** `TestStatusCallsNoCellOpenThatTakesNoWrites`.
