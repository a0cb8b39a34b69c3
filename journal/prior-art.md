# What production routers and fencing tokens taught the design

## The problem

Three things move at different speeds when a site dies: routes in 2,000 gateways, the log between two sites, and the
steps of a promotion. Before any code we went through a survey of how other systems order them, and 18 public failure
reports. What follows is what we took from that survey, and where each lesson now lives. We measured none of these
systems for this entry.

## What we took

**A fencing token is worth only as much as the place that checks it.** Chubby's sequencers work when the receiver
validates them. BookKeeper makes the storage node persist the fence, and its bug 2614 shows that fencing and reporting
the last position must be one step. So the standby is our fence, not the gateway and not the controller. Sealing is a
record written to the same ordered log as the entries: when the record is durable, so is every append before it, and the
report is made only then (`Copy.learn`). We needed no separate "wait for appends in flight".

**Routing is too slow to carry safety, and need not.** Kafka (KIP-951) and TiKV put the new owner in the refusal. Our
refusals carry the route, a gateway keeps the highest epoch from any source, and the push is only a speed-up. AWS's
constant-work advice gave us the steady resubscription, though we send a sum of epochs instead of the whole table.

**"Caught up" describes a disk, not a name.** KIP-903 and KIP-966 are both about a replica that came back emptier than
it left. Hence boot ids in the record, and a copy that says nothing under a boot id other than its own.

**A lease belongs between the two copies.** PacificA and Ceph take the read lease from the replicas, so the control
plane can be down. Ours rides on the replication messages, and costs no message of its own.

**A new second copy need not have the history.** BookKeeper's ensemble change starts a new fragment on a new node. That
is our tail-first standby, and the reason why an outage does not grow with a cell.

**Holding requests turns a failover into latency.** Vitess buffers through planned moves only. We hold through both
kinds, which is safe only because every write has an idempotency key and the gateway tracks each attempt's fate.

**Retry budgets do not add up.** Envoy's floor of three retries is 6,000 across our gateways. Stores tell gateways what
to shed instead.

## What we turned down

- *Timeouts that give up unreplicated writes* (Cadence, Temporal Cloud). A cell that cannot be safe waits, and says why.
- *A Raft group for each cell* (CockroachDB, TiKV). It would do without the controller's two rounds, but the product is
  meant to have one controller and a named home and standby, and 256 elections at once are harder to reason about than one table.
- *Flap damping that can block a failover* (Orchestrator 1296). Damping here only delays moving cells back.
