# The first release on many machines

These runs are of the commits that they name, and their commands are as they were then. [Results](../docs/results.md) has the current ones.

These figures come from one-core, 4 GiB virtual machines (AMD EPYC, Linux) in five sites, with the [lab's round trips](../docs/lab.md#the-network)
and HTTPS. Each row is one run. [Performance](results-one-machine.md) has the figures for one large machine.

**The machines are slow at networking.** Their traffic goes through a tunnel on their own core, which costs about 100 µs a packet. A
store's process uses about a fifth of a host that is full. Processors differ by up to a factor of two, from host to host and hour to hour. So
these runs say more about behaviour than about speed. The journal has [what they revealed](real-machines.md), and
[every run of the large plan](large-runs.md).

## The large run

**No write was lost or doubled, no read was stale, and no cell had two writers.** Every cell took writes again within seconds of each fault, and none went over
7.7 s without one. **But the checker's `writes_resume` failed,** because its outage lasts until no later probe fails, and a full store refused
probes as a site returned.

It ran `peak.json` at commit `c9301c6` on 560 machines, not the 1,000 that the design is for: 5 members, 80 stores, 420 hosts for 2,000 gateways, and 55 load
hosts, of which 10 sent the probes. It had 40 million users and 400 million entries. The rate was 25,000 requests/s, not 150,000, which these machines
[cannot carry](large-runs.md#why-not-150000-requestss). Probes 200 ms apart added 6,400 writes a second. That kept the median store's host 69% busy and the
fullest 94%, before any fault.

| In the steady part | |
|---|---|
| Latency, p50 / p99, network included | reads 54 / 127 ms, writes 125 / 266 ms |
| Failed attempts | 0 |
| The worst standby's apply lag | 103 ms at the median, 189 ms at most |
| A process's CPU, median | store 20%, member 12%, gateway 0.9% of a core |
| Most memory, over the whole run | store 844 MiB, member 90 MiB, gateway 35 MiB |

A fault stops about 102 cells. The gaps are the longest between a surviving site's writes to a cell, and include a probe interval. The cut took
seconds to reach every machine. It and the power loss were ended 7 to 9 s before their steps were, so those columns include the start of the return.

| | The leader's site frozen, with a storm | A site cut off, and the leader killed | A site loses power |
|---|---|---|---|
| Gap in the 100th, 51st and 10th slowest cell | 0.48, 0.58, 0.73 s | 1.10, 1.59, 2.19 s | 0.84, 1.00, 3.00 s |
| Gap in the slowest cell | 0.82 s (aim 1.5) | **3.41 s** (aim 3) | **5.83 s** (aim 3), in the return |
| [Write outage](../docs/testing.md#the-outage) | 0.89 s | 16.7 s from the step's start; the first cell was isolated at 13.1 | **55.6 s** |
| Failed attempts at surviving sites | 94,473 | 175 | 1,185 |
| The same in the return | 1,631 | 1,852 | 8,796 |
| Push to the last gateway's confirmation, median / most | 84 / 92 ms | 160 / 208 ms | 185 / 334 ms |
| The worst standby's apply lag, most | 0.27 s | 1.2 s | 11 s, and 41 s in the return |
| From the end of the step to full redundancy | 36 s | 38 s | over 60 s |

- **The storm** reached 43,000 attempts a second, and 24,800 were served on average. No cell moved for it.
- **In the power loss,** a store was found [slow](../docs/failover.md#slow-stores), and its cells were moved. Some needed a snapshot. That and the site's return filled
  a neighbour, which served almost nothing for 8 s and was declared dead.
- **All 2,000 gateways were killed and started at once** in the last step. No cell moved, but 224,333 attempts failed, retries included, and the last had
  its routes after 11 s. In [a lab](scale-routing.md#every-gateway-at-once), over nine tenths of such failures reached no gateway. Restart them a few at a time.

## The same plan on 250 machines

The gateways shared 110 hosts, and all else was as above. The runs were on different machines.

| Commit | Stores' hosts, busy: median, most | Slowest cell's gap: frozen, cut, power loss | Failed at surviving sites in those steps | Checker |
|---|---|---|---|---|
| `c9301c6` | 65, 91% | 1.37, 3.07, 1.26 s | 100,653, 0, 0 | passed, on 13 million attempts. The cut's step killed no leader |
| `4394b01` | 68, 91% | 1.96, 2.09, 1.77 s | 416,693, 1,155, 1 | **`writes_resume` broken**: a probe failed 45.6 s into the cut's step |

In the second, a store was again found slow during the cut, and full stores shed while a snapshot was copied. So **leave the fullest store room**: with a site
gone, these hosts were over 90% busy.

**The release itself did not run on many machines.** Unlike those commits, it [paces copying](../docs/overload.md#copying) by a store's queue, and does not take a healed link's
backlog for a queue. On one machine that [removes such failures](copying.md).

## Capacity

Reference traffic without probes, for 30 to 45 s. Each store had the same amount of data in the last two rows.

| Stores | Gateways | Users | Commit | Offered a second | Served | For each store | Failed attempts | Write p99 |
|---|---|---|---|---|---|---|---|---|
| 5 | 64 to 79 | 2 million | `6ac6535` | 20,000 | 19,700 | 3,900 | 12 in 15 s | 831 ms |
| 5 | 64 to 79 | 2 million | `6ac6535` | 30,000 | 21,800 | 4,400 | 206,759 in 15 s | 20 s, with retries |
| 20 | 64 to 79 | 2 million | `6ac6535` | 64,000 | 63,900 | 3,200 | 0 | 551 ms |
| 15 | 2,000 | 7.5 million | `6863cd0` | 20,000 | 19,870 | 1,320 | 42 in 25 s | 1.4 s |
| 80 | 2,000 | 40 million | `8833564`, before its rebase | 70,000 | 66,800 | 835 | 717,301 in 25 s | 17 s, with retries |

No cell moved for a fault in the seconds measured. **Capacity is not linear.** Twenty stores carry at least 80% of four times what five do, but 80 carry at most 63% of what 15 would
suggest. A store with four cells and a hot account fills long before one with three, and the fewer requests a link carries, the more packets each costs. The gateways'
hosts were nearly full in the last two rows as well.

## Power loss, a cut, and clocks that jump

Five members, stores and gateways, each on its own machine, with a million users and 2,000 requests/s (`power.json`, commit `aa531a3`).
A power loss drops whatever was not synced: a control file, written just before the site's, was gone. The table has the longest gap in a
surviving site's writes to a cell, with probes 500 ms apart. Each run had 2 million attempts, and `cellgate verify` found the data sound after it.

| Fault | 3 load hosts | 6 load hosts |
|---|---|---|
| Wall clocks jump by 3 to 12 hours, either way, in four sites, and back; no failure and no move | 0.69 s | 0.67 s |
| A site cut off | 0.96 s | 1.00 s |
| A site loses power | 1.03 s | 1.00 s |
| Two stores, home and standby to each other, are down for about 9 s | 14.2 s | 12.1 s |
| Everything is down for about 13 s | 22.1 s | 18.7 s |
| Checker | **`writes_resume` broken** | passed |

In the first run, probes still failed 39.6 s after everything lost power, when the step ended. All of those came from one load host that had no
CPU to spare, so the generator is the probable cause. No write was lost in either.

## Thirty minutes of loss

Fifteen such machines each lost 2% of what they sent, to clients too, with 20 ms of jitter in a round trip (`soak.json` at 12,000
requests/s, commit `6ac6535`). The stores' hosts were 65 to 74% busy, and the gateways' up to 86%.

| | |
|---|---|
| Sites or stores declared dead | 0 |
| Changes of leader | 0 |
| **Stores declared stalled** | **1**, after 22 minutes. Its 103 cells failed over, and were back 32 s later. It reported a wait of over 2 s, whose cause was not found |
| Failed attempts | 16,418 of 23.2 million |
| Longest gap in one cell's writes | 9.8 s |
| Checker | passed |

## The deployment guide

The [guide](../docs/deployment.md) brought up five sites on 15 machines, from an archive that `scripts/release` built in a fresh clone. The machines
do not boot with systemd, so each ran a minimal Debian 12 under `systemd-nspawn`, on its own network. The units started, and the status, the
import and the read worked.

The guide's upgrade was followed in 15 such containers on one machine, under load. Restarting a member or a store failed no request.

## With two levels of routers

These are the runs before [the pauses](pauses.md) were understood.

### The full-size run

[`peak.json`](../docs/plans.md#many-machines) sends 150,000 requests/s over HTTPS for 565 s, to 2,000 gateways, 40 million users and 400 million entries. It ran twice on the same **300 one-core virtual machines**,
with 30 to 90 ms between sites, and 12 eight-core load hosts. The second run began on the first's data. **Both passed the check,** on 92 million attempts each.

| Role | Machines | Busy in the second run's steady peak: median, most |
|---|---|---|
| Gateways' hosts | 190 | 62, 92% |
| Stores | 65 | 63, 87% |
| Sites' routers | 40 | 80, 91% |
| Controller | 5 | 35, 46% |

Each pair of figures is the first run (d0acff4) and the second (4ce4a79). A gap is the longest time in which some cell took no probe's write. Failures are those of callers at surviving sites.

| Step | [Outage](../docs/testing.md#the-outage), s | Gap, s | Failed | Failed in its return |
|---|---|---|---|---|
| Steady peak, five minutes | | | 0; 0 | |
| The leader's site frozen, with a storm | 0.99; 0.87 | 1.26; 0.89 | 4,126; 826 | 484; 0 |
| A site cut off, and the leader killed | 1.01; **7.84** | 0.96; 1.21 | 0; 58 | 0; **18,066** |
| A site's power lost | not timed | 0.93; **3.28** | 0; 0 | 228; 0 |
| A tenth of the routers killed | | | 0; 0 | |
| Every gateway restarted | | | 104,531; 102,079 | |

The misses:

- **Steady p99** was 161 and 189 ms above the floor for reads, and 243 and 300 ms for writes, against aims of 50 and 100. The sites' routers are full of packets, and some hosts lose a quarter of their core to other tenants.
- **Full stores refused requests after the second run's cut.** Cells opened in 1.2 s, but the outage runs until a cell's last refused probe.
- **A new standby can lag for minutes** while it is filled at a busy store's [pace](../docs/overload.md#copying): 68 s in the first run, and over 170 s in the second. Its cell then has one whole copy, and the log at two sites.
- A route took a median of 130 to 470 ms to reach the last gateway, against an aim of 150.

In the steady peak the generator dropped 3,526 and 265 of 45 million requests. No backup was running. [The journal](full-size.md) has the smaller clusters that failed.

**Twice the rate is too much for these machines.** Offered 300,000 requests/s for 100 s on 4ce4a79, they served 282,000, with p99 1.5 s above the floor. A frozen site's longest gap was 2.0 s, but full stores
refused probes for 13.8 s. The check passed. Gateways' hosts and routers were 84% busy. The median store was at 64%, so the refusals came from the few that were full.

### Each role's capacity

These and the storms ran on commit fefb368, on a fifth of full size: 15 stores, 10 routers and 400 gateways on 40 hosts. Each row is 15 s of steady load, and no request failed. Only the last row's answers were checked.

| Requests/s | For a store, a router, a gateways' host | Median host busy, % | p99 above the floor: reads, writes |
|---|---|---|---|
| 7,500 | 500, 750, 190 | 45, 39, 28 | 81, 195 ms |
| 15,000 | 1,000, 1,500, 375 | 48, 50, 40 | 131, 250 ms |
| 22,500 | 1,500, 2,250, 560 | 53, 54, 47 | 91, 201 ms |
| 30,000 | 2,000, 3,000, 750 | 57, 54, 57 | 110, 226 ms |

**No rate kept p99 within 50 ms of the floor for reads and 100 ms for writes.** It hardly depends on the rate: in each run some store's host lost 31 to 48% of its core to other tenants.
When latency does not matter, the same stores served 8,700 a second each, the routers 13,000 and the gateways' hosts 3,200, as in the first row below.

### Storms

The same machines got five times 30,000 new requests a second for 12 s, which fills the gateways' hosts. Callers send no header of Cellgate's, hang up, and retry at once.
The generator dropped 11 to 49% of the surge's requests for want of a connection.

| Callers hang up after | Attempts/s, at most | Served/s in the surge | Failed, from 6 to 15 s after it |
|---|---|---|---|
| 1 s | 153,000 | 130,000 | 0 |
| 0.5 s | 181,000 | 121,000 | 0 |
| 250 ms | 273,000 | 69,000 | 8,957; a calm write's p99 is longer than 250 ms |

No cell failed over, and apply lag stayed under 460 ms. No run on these machines filled only the stores or only the routers; those cases are [modelled](results-overload.md).

## The lean and large plans, on f459698f

On f459698f, each [plan](../docs/plans.md) ran for about two minutes, on virtual machines with 30 to 90 ms between sites. After 47 s a site is frozen for 18 s, while callers hang up and retry, and then it returns.
Processors may differ by a factor of two, and some hosts lost half of their time to other tenants.

| | `lean.json`, three times | `large.json` with a backup, twice | Aim |
|---|---|---|---|
| Requests/s, with TLS | 150,000 over HTTP/1.1 | 1,000,000 over HTTP/2 | |
| Users; entries | 40 million; 400 million | 400 million; 500 million | |
| Gateways; server cores | 2,000; 185 | 25; 420 | 185, 500 cores |
| [Write outage](../docs/testing.md#the-outage) | 0.55, 0.55, 0.54 s | 0.54, 0.52 s | 0.7 |
| Attempts failed at surviving sites | none | none | 0.01% |
| Their p99 in the worst phase and run, outside the outage: reads, writes | 163, 253 ms | 146, 279 ms | 300, 500 |
| Their longest write: in a loss, in a return | 0.64, 0.50 s | 0.69, 0.76 s | |
| After the return, three copies from | 3 to 5 s | 47, 13 s | |
| Gateways' median host busy in the loss | 67% | 33% | |
| The backup's greatest age | | 8, **41 s** | 30 |
| Attempts checked in each, all right | 18 million | 122 million | |

Callers who tried the frozen site's gateways lost about 92,000 and 466,000 attempts, and p99 with them was about 1.1 s. In four of the five losses, **the generator dropped or delayed 1 to 2% of its attempts**.

The second large run began a minute after every node had restarted, while the new leader read the whole archive. Its storage was nearby, and it was not restored.
**Crowded hosts can spoil a run.** When one gateways' host lost 70% of its time, [a lean run of slightly earlier code](lean-cluster.md#gateways-that-watch-their-host) had an outage of **1.9 s**, and 0.5% of first attempts failed.

### Heavier loads, and later code

The large plan ran with no backup, and so did two heavier loads, once each on 420 cores. Other tenants took over 40% of some servers, and **a request cost twice what it did above.** No older build ran beside them, so machines and code are not told apart.

| Load a second | A million, 08273480 | A million, 65f773fc | Two million, 08273480 | 600,000 transfers, e6b53d57 |
|---|---|---|---|---|
| Served: steady; in the loss | 998,000; 997,000 | 998,000; 996,000 | 1,994,000; 2,005,000 | 596,000; 585,000 |
| First attempts failed at surviving sites | none | **0.03%** | **1.7%** | **1.2%** |
| Steady p99, ms: reads, writes | 144, 268 | 169, 300 | **4,240, 3,236** | **1,794** |
| The last moved cell's first write, s | 0.61 | **0.74** | **1.31** | **1.67** |
| Write outage, s | 0.61 | **0.74** | **5.0** | **14.9** |
| Stores' CPU a request, µs | 49 | 40 | 41 | 131 |
| The check | passed | passed | passed | not run |

In the second, other tenants took up to 63% of a store, and the failures fell in five seconds. In that and the third, the generator sent up to 4% of its attempts late. The [journal](where-the-time-goes.md) says where the time went.
