# One list of findings

## The problem

`status --check`, `--safe-to-restart`, the page and the alerts each had their own idea of a sound cluster, and all four took it from the
controller's view of the cells. So each passed these, on c6eda86:

| Broken cluster | Why it passed |
|---|---|
| Every gateway dead | "0 of 0 gateways have the present routes" compares equal |
| Every certificate expired | Open connections outlive their certificates, and no node reported its own |
| A node whose files no longer load | Only that node's metrics knew |
| A store restarted under `hold --failover` | Both of the pair were up, which was taken for a pair that works |
| A store started with the wrong `--listen` | It dials the members, so it beats; nobody can dial it |
| Cells not yet back after a restart | Left out on purpose, to keep rolling upgrades short. One then piled 140 of 256 homes on one store |

The tests had asked whether each check fails for the faults that it knew of. None broke a cluster and then asked the check.

## The design

`admin.Rules` is the one list. Each rule has a code and a severity, and the checks, the page, a metric and two alerts follow from it.
The choice was between that and adding each case in four places, which is how the four had come apart.

What only a process knows (its certificate, its files, its connections, its flags) it sends once a second, as `msg.Health`.

- Beats would have carried it too, but they are on the failover's path and in the simulator, and no decision needs this.
- Having `status` scrape every node would leave the page and the alerts blind, and needs the operator to reach 2,000 ports.
- Gateways put theirs in the `Traffic` that they already send, and a site's member sums them. The leader gets five reports, however many
  gateways there are. The price is that a site's gateways are unknown while its member is down, so `no_gateway` also trusts subscriptions.
- A node that is up and does not report is a finding itself: silence must not pass for health.

`requests_failing` is for the causes that no rule foresees. It takes the least share of five seconds, so one good second clears it.

A first version gave new `wait` codes to cells behind a cut link or a stalled store. It changed three of the controller's traces, and so
what scripts see. The codes stayed, and the obstacle is added to the reason's words.

## The cost

`--safe-to-restart` now waits for the failback, at four cells a second. That is about 30 s for each store of five, and
the `rolling-restart` drill takes 3 min 17 s.

## HAProxy

A new HAProxy process takes each server for healthy until its first check fails, and a frozen gateway still accepts connections.
`init-state` would say otherwise, but needs a later version than Debian 12's. Changing the map through the socket would avoid these reloads, but
not those for a certificate. So `update-map.sh` saves the servers' states at each run, and every new process starts from them.

## Thresholds and rare remedies

- `requests_failing` means over 1% in each of 5 s. `poison`, `messages_stalled` and `timers_failing` are outages that allow restarts, since a new program is the cure. `status --check` passes during a failback, and with a site lost once its cells have failed over.
- `messages_stalled` names a cell that serves, but has refused messages for 5 s or left them unanswered for 20 s.
- `not_committing` has three causes. A write has waited 5 s for the standby, and no sound store has taken over; or for 5 s the home has had no room for any write; or for 2 s it has not taken up the latest record.
- If most members' clocks have jumped to the right time, restart three members one by one, which cuts the cluster's wait to a minute.
- After `cell accept`, an account that is behind its ledger is worked out afresh, and the copy is refused if that ledger does not add up. The cell opens once a second store has copied it.
