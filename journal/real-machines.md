# Real machines, and what stood in for them

## The problem

The design is for 1,000 one-core machines, and the lab shares one kernel, one page cache and one clock among all its nodes. So it
cannot drop unsynced data, jump one node's clock, or charge a store for 2,000 real peers. The plan was four runs: the deployment guide,
faults on 15 to 25 machines, a rehearsal on 100 to 250, and one run on 1,000.

None took place. On 2027-01-05 the provider had no machines to give: it refused requests for 49, 26, 18, 16 and again 16 of them,
between about 13:35 and 14:45 UTC. [Scale](../docs/scale.md) lists what is therefore unknown. No figure was estimated in their place.

## The shape of the trial

These choices were reasoned, and tried only on loopback addresses.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who causes a fault | Each host, by a timer set beforehand | A coordinator that sends commands | A command can take half a minute to reach 1,000 machines, and the outage is under a second |
| Timing a cut or a power loss | Each surviving site's longest gap in a cell's writes | The time since the command | The fault reaches each pair at its own instant |
| Where to check | On the load hosts, a few cells each | One machine | 400 s at peak is 60 million attempts |
| Where clients sit | Outside the sites, with gateways in all five | Inside each site | A lost site's traffic must move to the survivors, or the test is a fifth too light |
| The storm | Confined to one step | The whole run | Impatient callers would turn every other failover into failed requests |

## Power loss on one machine

Killing a process keeps its page cache, so it proves nothing about fsync. Shutting down a loop-mounted ext4 without a flush does drop
unsynced data. The rig needs root and was not kept. Each row is one run of the same three losses, on a machine at a load average of 70
to 200 (not recorded for the control).

| Build | Outage after everything lost power | Verdict |
|---|---|---|
| As it was | 45.5 s or more | `writes_resume` broken; no write lost |
| Gateways pace their handshakes, 500 a second | 43.8 s or more | `writes_resume` broken twice; no write lost |
| That, and the generator has at most 32 handshakes in progress to a gateway | 10.3 s | pass |
| The generator's bound alone (kept) | 12.9 s | pass |
| That, without the log's sync (the control) | cells stayed closed | no verdict; `verify` found the data faulty |
| The generator's bound, on later code (`caaa171`), on 14 oversubscribed cores | 49.9 s or more | `writes_resume` broken; no write lost |
| The same build, free to use all 32 cores | 9.1 s | pass |

In the first run the cells had reopened after 9.6 s, yet most failures from then on were dials that timed out. The first guess was that
the gateways spent their time on handshakes whose clients had left. Pacing them changed nothing, so that change was dropped. Bounding the
generator ended it: it had dialled once for each waiting request, and thousands of handshakes shared its one thread.

The failure came back in the `caaa171` run. There the rig took 17 s to restart the nodes, the cells reopened at 28 s, and a gateway then
got 9% of a core while most attempts failed to connect. So the bound is no cure when CPU is that short.

The bound changed the client, not the service. A gateway still does not pace handshakes, and has not met a crowd of TLS clients that is
stronger than itself. That is the first thing to try on real machines.

## Thirty minutes of loss

The first run (`f9d9376`) had 6,000 requests/s, with each store pinned to a core that other work shared. Nothing was declared dead or
stalled, the leader kept its term, and the checker passed on 12.2 million attempts. But 348,564 of them failed, within 99 of the 1,800
seconds, and one cell acknowledged no probe for 50.9 s. Most failures came in a minute in which other work left each store about a sixth
of a core. The run had no fault, so the checker's 30 s bound did not apply. The cause of that gap was not traced; overload control was
replaced soon after, for its own reasons.

The second run (`af56b08`, with the new overload control) had 7,000 requests/s and five stores on two cores. Again there was no verdict
and no election, and the checker passed. 87,359 attempts failed, and the longest gap was 10.6 s. The conditions differed, so that does not
show that the first gap is cured. In both runs members often gave up their leader for a moment, about 100 times in all, without deposing it.

## The guide

Following it in 15 namespaces found one bug. The installer was named `install`, so with the release's folder on `PATH` it hid
`install(1)` and called itself without end.
