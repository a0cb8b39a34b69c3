# Shortening the write outage

## The problem

On paper the first design needed 0.74 s for the furthest pair, and 0.9 to 1.2 s if the controller's leader was in the lost
site. The aims were 0.7 s for the slowest cell, and 0.37 s for the median cell seen from the nearest site.

The first attempts to compare ideas on the lab were useless: on a shared machine, one commit gave 0.96 to 5.0 s over five
cuts. So every figure here is simulated time, from the real cores on the lab's round trips, with 1 ms syncs and no CPU cost:

    go test ./internal/sim -run '^$' -bench Outage -benchtime 100x

That is 100 cuts, 20 of each site, over 60 cells that cover every placement. It shows what the protocol costs.
[Performance](../docs/performance.md) has what real processes do at peak.

## The timeline

Median over the cuts, slowest cell, in ms since the cut:

| step | leader elsewhere | leader lost |
|---|---|---|
| silence long enough for a member to suspect | 150 | 150 |
| suspicions reach the leader (or an heir is elected); `isolated` and `catching_up` commit | 248 | 312 |
| record to the next home, marker to the next standby, reports back; `promoted` and `open` commit | 394 | 452 |
| record to the home, the held write to the standby and back, the answer to the furthest site | 565 | 630 |

The lease does not appear: the promise has run out before the first commit.

## What each idea is worth

Each row changes one thing in the shipped design. Figures are median / worst, in ms.

| design | leader elsewhere | leader lost | nearest site, median cell |
|---|---|---|---|
| **shipped** | **565 / 633** | **630 / 723** | **447** |
| a verdict after 300 ms, as one stream needs | 713 / 793 | 742 / 923 | 595 |
| the next home first asks what the next standby has | 653 / 721 | 720 / 808 | 493 |
| a fixed lease of 400 ms | 656 / 733 | 669 / 747 | 557 |
| gateways hold writes until `open` | 607 / 677 | 675 / 765 | 466 |
| a verdict after 100 ms | 514 / 584 | 580 / 675 | 394 |
| the nearest site as standby | 473 / 532 | 575 / 668 | 427 |
| both of the last two | 423 / 481 | 523 / 616 | 377 |

Kept:

- **A verdict from many streams** (148 ms). Its cost is a detector that must adapt; see [detection](detection.md).
- **Sending from the base without asking** (88 ms). The next home sends everything from the record's base through its marker
  in the first message. A spare holds the base, and any other store can start a tail there. It costs resending a few hundred
  milliseconds of log. To make the guess hold, a home reports a base no higher than what its spare has.
- **A lease no longer than it must be** (91 ms). The home asks for its round trip plus 120 ms. We had expected the lease to
  hide behind the verdict at any sensible length; at 400 ms it was the longest wait of all.
- **Forwarding held writes early** (42 ms). A plan in epoch e opens in e + 2, so a gateway stamps its held writes e + 2 and
  sends them to the next home at once. The store parks them, and the usual fence decides. A wrong guess is refused as stale.
  It costs up to 4 MiB of parked requests for each cell, and no new safety rule.

Not kept:

- **A verdict after 100 ms** is only a shorter time-out. It leaves no room for one lost packet and a busy moment.
- **The nearest site as standby**: see below.

## The 0.37 s aim is missed

The shipped design gives 0.45 s, and even both rejected changes together give 0.38 s. Two controller rounds, with a marker
and a report between them, are about 240 ms on these links whatever the verdict.

One idea was reasoned about and not built. The next home could run the held writes and send them to the next standby while the
second round is under way, and answer at `open`. That takes the pair's round trip, 30 to 90 ms, out of every outage. But it admits
writes in a state that the model says admits none, and needs the wallet opened on entries that are not committed. We judged a tenth
of the outage not worth a new safety argument.

## The nearest site as standby, against an even spread

Built in commit 47e90dd. Latency is the mean from every site to every cell (`-bench Latency`).

| | even spread | nearest site |
|---|---|---|
| write latency | 102 ms | 80 ms |
| outage, slowest cell | 565 ms | 473 ms |
| homes on the busiest survivor of a cut | 1.25 times its own | 2 times |
| share of all cells with a copy at the busiest site | 60% | 100% |

The nearest site wins on time, and loses where it matters most: a cut at peak doubles one survivor's load. Every site
would need 60% more capacity than with the even spread, and the central one a copy of everything. The even spread stays.

## Reads under a lease, against reads confirmed by the standby

Built in commit 08110d7, where the home asks for no lease and each read waits for a probe.

| | lease | confirmed |
|---|---|---|
| read latency | 45 ms | 100 ms |
| outage | 565 ms | 565 ms |
| relies on clocks | their rates within 10% | not at all |

The lease stays: it more than halves the latency of 80% of requests, and costs the outage nothing. Confirmed reads remain as the
path for any read that finds no lease, so a late probe costs time and never an answer.
