# Threads, loops and what a request costs

**Problem.** At 150,000 requests/s a request cost 51 to 53 µs over HTTP/1.1 and 33 to 35 over HTTP/2, against aims of 43 and 29. It costs 28 at 600,000/s, so we suspected wake-ups and spinning threads.
Over HTTP/1.1, p99 above the floor also missed its bounds of 15 and 30 ms.

**Outcome.** That guess was wrong, and **both aims for CPU are still missed.** We spent some more CPU on the p99.

Unless a section says otherwise, figures are from `cellgate bench --stores 1 --gateways 1 --rate 150000 --warmup 3s --cut none` on 32 AMD EPYC vCPUs, with 200,000 to a million users and 3 to 6 s measured.
That is too short for flushes. Every run passed the check, with no failure. The variants were switches of a few lines on 42abda16, and are not in the history.

## Where the time is

| From `/proc`, in a run of 56 µs over HTTP/1.1 and one of 34 over HTTP/2 | User, µs | Kernel | Context switches a second, for a node |
|---|---|---|---|
| Gateways, HTTP/1.1 | 10.9 | 18.4 | 600 |
| Gateways, HTTP/2 | 7.9 | 2.3 | 900 |
| Stores, HTTP/2 | 17.3 | 5.2 | 3,300 |

Controllers take about 1.2. So over HTTP/2 all the kernel's work, with every packet and sync, is hardly more than the gap. In profiles on three cores, Go's scheduler and monitor thread had 5% of a store, and the collector 2%.
A store's samples fell on 11,700 addresses. Apart from the prefetch instruction, none had 1%.

Over HTTP/1.1 a request takes three more TCP segments: itself, its answer, and a bare acknowledgement. Sending that from within a read was 3% of a gateway's profile. Putting it off would mostly move that to the kernel's timer.

## What gained next to nothing

The host's speed moves whole runs by 10%. So each site of a lab ran one variant, and the variants moved on a site with each of five runs. Equal sites differed by up to 2% for gateways, and 5 to 10% for stores, in one run on a crowded host.

| Variant | HTTP/1.1 | HTTP/2 | |
|---|---|---|---|
| A store has 3 threads, not 10 | 0% | 0% | |
| It keeps all cells on one worker | -3% | -2% | The opposite of what p99 needs |
| Its loops are locked to threads | +1% | -1% | |
| It is pinned to two cores | -2% | -3% | The operator's choice |
| A gateway has 64 MiB of ballast | +1% | +2% | In three whole runs, no better p99 for the host's speed |
| It has two threads more than loops | -3% | -1% | Whole runs did not repeat the gain. Their p99 may be 1 ms better |
| It keeps to one loop | -3% | -1% | The lab's p99 for reads was 19 to 32 ms over HTTP/1.1 |
| It is pinned to two cores | +1% | +2% | |
| Code and constants in private huge pages, three runs | | +2% for both roles | As [on shared cores](store-costs-second-pass.md#what-gained-nothing) |
| The runtime's own tables and a store's first heap in huge pages, three runs | | Stores -1%, gateways -2% | Within the noise |

Profile-guided optimisation is not used. It had gained nothing in four earlier trials, and was not tried again.

## A second loop for a lighter round

At this rate a store uses three quarters of a core, nearly all on one loop, since a second was woken only for 2 ms of turns in a round. But the round of 4 ms must also hold its reads, its packets, the turn after its sync, and chores.
We take it that those often ran into the next round, of which a write waits for three. That was not traced.

Each sitting alternated its variants. Latencies are p99 above the floor, in ms, over HTTP/1.1.

| A further loop for each | Reads | Writes | Stores, µs | Gateways, which show the host's speed |
|---|---|---|---|---|
| *First sitting* | | | | |
| 2 ms | 18.2, 16.5, 17.5 | 35.6, 33.9, 36.3 | 26.4, 23.6, 25.0 | 29.1, 27.2, 28.8 |
| **0.7 ms** | 14.3, 14.8, 14.8 | 28.6, 28.9, 29.1 | 26.3, 27.0, 26.6 | 26.6, 27.9, 28.1 |
| *Second sitting* | | | | |
| 2 ms | 16.7, 16.5, 15.2 | 35.2, 34.2, 31.6 | 24.6, 23.7, 23.3 | 28.6, 27.0, 26.7 |
| 1.2 ms, holding | 15.7, 16.3, 14.8 | 31.3, 32.5, 29.7 | 24.4, 26.3, 22.7 | 28.3, 28.4, 26.3 |
| 0.7 ms, holding | 19.9, 15.1, 15.8 | 32.9, 29.4, 31.3 | 28.1, 26.3, 26.6 | 28.4, 27.3, 28.1 |

With two loops, one is usually asleep until the next round when the other ends this one. The packets then [do not wait for the sync](between-rounds.md), which gives reads a millisecond.
"Holding" has them wait all the same. We expected it to win back the CPU. It did remove the further packets, but not the cost, which must lie in using a second core.

Only the bold row met both bounds in every run, and it costs stores about a tenth. The row of 1.2 ms (b44de332, reverted) is nearly free, but meets them only on a fast host. The bounds are a condition and the aim for CPU is missed either way, so we took the first.
HTTP/2 pays too, and had no need: one pair of runs with holding gave 23.6 µs against 20.8.

Only the second loop comes sooner (16540edd). By the dealer's rule a store has about two workers at this rate, so that is probably all that the row measured. A store with one worker, or with 2 ms of turns, works as before.

**On a full machine,** with `--gateways 2 --rate 280000 --cut e`, the last row ran twice in turn with the first. Outages were 0.46 and 0.45 s against 0.55 and 0.50, and writes' p99 70 and 82 ms against 99 and 55. The generator was late in all four.

### The commit against its parent

They ran in turn, three times. Other tenants took 10 to 34% of the first three runs, which are left out of the table. In the first pair, 150,000/s failed 5,024 requests before and 844 after, and the time ran out before 280,000/s had ended.
The parent's second run had p99s of 30 and 57 ms, and at 280,000/s an outage of 4 s with 18,073 failures. Every check that ended passed.

| | The parent, one run | 16540edd, two |
|---|---|---|
| 150,000/s: p99 of reads; writes | 14.2; 29.1 | 14.2, 14.3; 28.0, 28.3 |
| Stores; gateways; all servers, µs | 21.9; 25.2; 48.3 | 26.7, 25.6; 28.2, 27.6; 56.1, 54.3 |
| 280,000/s with a partition: outage, s | 0.43 | **0.51**, 0.44 |
| p99 of reads; writes | 37; 72 | 40, 32; 70, 72 |
| All servers, µs | 52.8 | 52.2, 53.1 |

So over all sittings the earlier loop met both bounds in five quiet runs of five, and the old rule in one of seven. That one was also the old rule's cheapest, and we take it for a fast moment of the host.
If it was not, the change costs 6 to 8 µs and not 2.5.

### Taken back

In the confirming runs, stores at 150,000/s over HTTP/2 took 30 to 32 µs a request with 16540edd. On a quiet host they took 23 without it, and 810e24b3's took 23 too. So the price was the higher one, and 6e4cd2cc reverts it.
Three milliseconds of p99 in a lab, on a write that takes 230 between real sites, are not worth a third more of the stores' CPU. We had chosen on the lower estimate, although the one run against the parent already said otherwise.
