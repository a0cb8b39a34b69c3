# One scenario runner

## The problem

Five programs ran a cluster under load and faults: `demo`, `bench`, `drill`, `scripts/strain` (Go) and `scripts/trial` (Python). Each had its own way to
bring up, load, time a cut and check. There were two plan formats and two reports. Only the Python ran on many machines, and it had no test. It reached the
load generator and the checker through their command lines, and read one figure out of a sentence with a regular expression.

## Options

| Option | Outcome |
|---|---|
| Everything as JSON plans, the drills included | Not built. A drill chooses its victim from the status, acts within milliseconds of a move, and makes demands between its steps. JSON for that is a second programming language |
| A coordinator that sends each step to the hosts | Not built. A command reaches hundreds of machines seconds apart, a cut-off host cannot be told to heal, and it needs a server that runs commands |
| Timed steps as data, conditional ones as Go, on one runner | Chosen |

`scenario.Run` has the lab, the load, the cut, the wait on the status and the check, for all three commands. A plan's steps, samples and report are written once, over a
folder of processes (`lab.Machine`), which is all that a lab and a real host have in common. They differ only in how a node starts and how the network is cut.

## What it gained

It did **not** shrink the code, which we had expected. Without tests:

| Lines | Before | After |
|---|---|---|
| `scripts/strain`, `scripts/trial`, `scripts/trial-local` | 2,255 | 0 |
| `scenario`, `lab.Machine` and the command line | 50 | 2,740 |
| `bench`, `demo` | 1,267 | 993 |
| `drill` | 3,510 | 3,485 |
| In all | 7,082 | 7,220 |

The drills are nearly all schedules and demands, which nothing shared. The trial takes about two thirds more lines in Go than in Python. The gain is one
language, one format, one report, and a test: 17 hosts on loopback addresses, with a stand-in for `nft` and no `align`.

The sampler's own CPU, over 40 s of `smoke.json` on 22 loopback hosts: 0.33% of a core beside a member, which it asks twice a second, and under 0.1%
elsewhere. That leaves out the node's cost of answering.

The port found two faults in the script:

- The sampler read the wall clock once, before `align` set it, so its times kept the old error. `align` now restarts it.
- Each load host asked for the standbys by itself. If a cell moved in between, the hosts' parts were refused as being of different scenarios.

## What was given up

`scripts/strain` last ran at `e42fb43`. Its cgroup quota became `starve`, which stops and wakes the process: that needs no root and works on real hosts, but shares out
wall time and not CPU time. Pinning to cores, the second load on a hot account, and timing each push from the debug logs have no successor. The report times the push by the
leader's metric.

## The race detector

`.ci/race` runs it on each package that starts a goroutine, and on every process of two drills. It found no race. `kill-everything` was tried as well: with about thirty
instrumented processes on four shared cores, writes still got 429 after 30 s, with the cores full and no race reported. So it is left to the ordinary build.
The two drills run in turn: at once on those four cores, both timed out while opening their accounts.

## The plans that are shipped

- `smoke.json`: 36 s of frozen sites, a killed leader and restarting gateways. `peak.json`: full size, with five minutes of steady peak, then each fault and its failback. `lean.json`: full size, with a site frozen in a storm, on 185 cores and 16 load hosts of eight. `large.json`: the same for 400 million users at a million requests/s. Each site has five stores and five gateways' hosts of eight cores, and a member of four. Load takes 22 hosts of four. `large-week.json`: `large.json` for ten minutes, with two standbys, a hot merchant and a consumer, and two sites lost at once. `large-fifth.json`: one of each a site, and five load hosts. `capacity.json`: load alone. Raise its `rate` until requests are shed. `power.json`, `soak.json`: clock jumps and power loss; 30 minutes of load. You make their faults.
- After a power loss, run `start` and `run` again. A run is called off if a load host's clock is half of `skew_ms` off. A verdict needs every load host, and the report calls silent hosts `MISSING`.
