# The full size on 185 cores

## The question, written before the run

On the machines of `scripts/plans/lean.json`, 37f6551 failed 275,385 requests before any fault and 2.3 million while a site was frozen, and its outage was 23.9 s.
Each cause has since been reproduced and treated on one machine: [overload](../docs/overload.md), stores and gateways that used two cores at most, handshakes at a full host, and failback onto cold stores.

One machine cannot show whether that is enough. It cannot run 2,000 gateways at this rate, a packet on its loopback costs a tenth of one between machines, and its stores share one page cache.
So: does the plan now pass, with every answer checked, and if not, which role fills first? The plan's own machines are the smallest cluster that answers this.
