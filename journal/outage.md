# Shortening the write outage

## The problem

On paper the first design needed 0.74 s for the furthest pair, and 0.9 to 1.2 s if the controller's leader was in the lost
site. The aims were 0.7 s for the slowest cell, and 0.37 s for the median cell seen from the nearest site.

The first attempts to compare ideas on the lab were useless: on a shared machine, one commit gave 0.96 to 5.0 s over five
cuts. So every figure here is simulated time, from the real cores on the lab's round trips, with 1 ms syncs and no CPU cost:

    go test ./internal/tools/sim -run '^$' -bench Outage -benchtime 100x

That is 100 cuts, 20 of each site, over 60 cells that cover every placement. It shows what the protocol costs.
[Performance](results-one-machine.md) has what real processes do at peak.

## The first design's timeline

Median over the cuts, slowest cell, in ms since the cut:

| step | leader elsewhere | leader lost |
|---|---|---|
| silence long enough for a member to suspect | 150 | 150 |
| suspicions reach the leader (or an heir is elected); `isolated` and `catching_up` commit | 248 | 312 |
| record to the next home, marker to the next standby, reports back; `promoted` and `open` commit | 394 | 452 |
| record to the home, the held write to the standby and back, the answer to the furthest site | 565 | 630 |

The lease does not appear: the promise has run out before the first commit.

## What each of its ideas is worth

Each row changes one thing in that design. [The second pass](#the-second-pass) has today's figures. Figures are median / worst, in ms.

| design | leader elsewhere | leader lost | nearest site, median cell |
|---|---|---|---|
| **the first design** | **565 / 633** | **630 / 723** | **447** |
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

## The second pass

The first design missed the 0.37 s aim by 77 ms before any process had run. After the verdict a cell waited for nine one-way
trips in a row: three for each controller round, and one each for the marker, the report and the answer. The write's round trip
came on top. No time-out was changed.

| design | leader elsewhere | leader lost | nearest site, median cell (leader lost) |
|---|---|---|---|
| before | 564 / 633 | 628 / 720 | 448 (513) |
| **shipped** | **437 / 498** | **484 / 540** | **367 (406)** |
| without early writes | 518 / 591 | 561 / 632 | 412 (455) |
| with them, but dropping an ack that a record has overtaken | 480 / 527 | 553 / 566 | 372 (407) |
| without followers counting commits | 478 / 558 | 537 / 599 | 396 (457) |
| giving up the leader only at the verdict | 437 / 498 | 510 / 580 | 367 (430) |
| not kept: members tick every 2 ms, not 10 | 428 / 478 | 474 / 528 | 358 (402) |
| not kept: a verdict after 100 ms | 386 / 449 | 432 / 499 | 318 (355) |

The slowest cell's timeline is now:

| step | leader elsewhere | leader lost |
|---|---|---|
| a leader has the verdict | 201 | 246 |
| `isolated` and `catching_up` commit | 239 | 283 |
| `promoted` and `open` commit | 368 | 414 |
| the answer reaches the furthest site | 437 | 484 |

**Early writes** (81 ms). The next home runs held writes as soon as it has appended its marker, and commits them at `open`.
The first pass had judged this not worth a new safety argument. The argument turned out to be an old one: an early write is an
uncommitted entry of the plan's epoch, as the marker is, and the rules that dispose of a failed plan's marker dispose of it too.
The model passes with the overlap in every search and walk. It costs:

- The wallet opens on entries that are not applied, so the overlay had to learn to load and to scan.
- A held write that meets a failed plan is in doubt, where it used to be refused. The gateway sends it again, so a caller sees
  `outcome_unknown` only if the cell stays down past its deadline.
- `boot-plan`, which no search had needed, is now needed: a restarted next home would give one position out twice.
- The marker is no longer a log's last entry, so reports name it.

Half of the slowest cell's gain depends on one more rule. The standby's ack bears the plan's epoch, and on a long link the
`open` record overtakes it. Dropping it as stale costs the round trip after all. So a home takes the durable position, and
nothing else, from an earlier ack of the same tenure (`ack-tenure` in the model).

**Followers count commits** (41 ms). Members already beat to each other with their log's end, so it took one more beat after
each save, and no new message. [Consensus](controller-consensus.md#learning-of-a-commit) has the argument and the bug it caused.

**Giving up the leader on suspicion** (26 ms, if it was lost). An election needs three members to have given it up, and each
waited for a verdict of three first.

Measured, and not worth a change: a lease 60 ms shorter gains nothing, and the leader is in one of the three central sites in
98 runs of 100 already. Only reasoned about:

- Sealing on an uncommitted proposal. With followers counting, it would save part of one hop, and stores would act on records
  that may never exist.
- Letting the next standby write its own marker, at a position named in the plan. That saves one hop, but the early writes'
  round trip would then be the longer path, and a marker could lie on a log that lacks the witness's last entries.

### On real processes

One cut of each site in a fresh lab, in turns with a build that has the three changes switched off:

    cellgate bench --users 5000 --rate 500 --warmup 8s --duration 3s --cut a --cut-for 2s --failback 1s --probe-every 200ms

All of it ran on four cores of a busy machine, 47 to 88% used during the cut. No request failed, and every check passed.

| ms, for cuts of a to e (only that of b took the leader) | switched off | shipped |
|---|---|---|
| slowest cell | 602, 623, 637, 601, 593 | 469, 540, 456, 554, 597 |
| nearest site, median cell | 544, 521, 551, 509, 512 | 408, 461, 378, 445, 526 |
| of which until the leader's first proposal | 191, 254, 203, 201, 225 | 208, 264, 181, 258, 312 |

From that proposal to the median answer now takes 187 to 214 ms, and took 267 to 353. **The 0.37 s aim is missed in these
runs**, by 8 ms at best; [Performance](results-one-machine.md) has a whole machine's figures. The spread is in the verdict. With probes every 100 ms and five cuts in a row the cores
were saturated, members stalled for up to 240 ms, and the detector lengthened its wait as it is meant to: the nearest-site
median was 384 to 720 ms, against 457 to 802 switched off. What is left is 150 ms of silence and hops that each carry a decision.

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
