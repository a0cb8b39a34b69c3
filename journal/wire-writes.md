# Who writes to a connection, and when

**Problem.** A store has two kinds of link: a few busy ones to other stores, and up to 2,000 nearly idle ones to gateways. Earlier
measurements of plain TLS frames put a call at about 2 µs when many share a write and about 180 µs alone, so the cost is in system
calls and wake-ups, not in encoding. `Send` must also never block, because a store's workers call it.

**Options.** CPU for a request and its reply, both ends, from `BenchmarkCalls` with `GOMAXPROCS=2`; median (range) of three. The
machine had a load average near 80, and each figure includes the benchmark's own sleeping, which dominates the first column.

| | One call each 2 ms | About 5,000 a second | Bursts of 16 |
|---|---|---|---|
| Sender always writes at once | 518 (517–713) µs | 160 (157–214) µs | 41 (38–43) µs |
| Sender writes if idle; a 1 ms timer if busy | 740 (667–777) µs | 101 (86–123) µs | 8.8 (7.8–11.3) µs |
| Another goroutine always writes; same timer | 713 (645–844) µs | not run | not run |

**Choice.** The second. It is nearly five times cheaper in bursts, which is how a store answers after a sync. It costs about 2 ms
of round trip on a busy link (2.2 ms against 0.3 at 5,000 a second), so beats are exempt.

**Not shown.** The expected gain from skipping the hand-off on an idle link is lost in the noise: the first two rows do the same
thing in the first column and differ by more than the last two. An earlier set of runs, with unrelated dials in the background,
gave 742 against 809 µs. What is certain is that no goroutine or write buffer is kept for an idle connection. Whole-system runs at
20,000 requests/s with windows of 0, 0.25 and 1 ms gave 456, 461 and 542 µs of server CPU a request, once each, and the last run
overloaded the busy machine. So the length of the window is not settled by measurement; it is `tuning.coalesce`.

**How a sender can write without blocking.** `crypto/tls` cannot resume a partial write. So TLS writes into memory, and the
records go to the kernel in one non-blocking call. Only what the kernel refuses gets a goroutine. This also makes a batch of many
16 KiB records one system call.

## A store's loop

The choice above still holds for members, and for a gateway's reading. In a store it did not: each read woke a goroutine, which woke a
worker, each sync woke every worker, and a write waited for four separate timers. A store with 10,000 requests/s used nearly as much
CPU as one with 20,000. Now one loop polls the busy connections, runs the workers, writes and starts the sync. The peers' workload at
150,000 requests/s with 40 million users, single runs on 32 cores:

| A round every | Stores, µs a request | Read above floor, p50 / p99 | Write above floor, p50 / p99 |
|---|---|---|---|
| 0.5 ms | 32 | 3.9 / 8.2 ms | 7.3 / 13 ms |
| **1 ms** | 27, 29 | 4.2 / 7.5 and 4.6 / 8.7 ms | 8.4 / 14 and 9.5 / 16 ms |
| 2 ms | 22 | 5.0 / 8.5 ms | 12 / 17 ms |

Halving the interval again buys 1 ms for 5 µs, and does not reach 10 ms either. With the data on `tmpfs` the write's p99 was 17 ms, so
the disk is not the tail.

A worker runs on the loop's goroutine while its turns are short. Always doing so would cap a store at one core, and let one slow read
stop all reading. Never doing so costs a wake-up for a few hundred microseconds of work.

Tried and dropped, each on two of five stores in one run, with the other three as the control:

| Design | Those two, % of a core | The others |
|---|---|---|
| Huge pages for the heap, by `MADV_COLLAPSE` | 84 to 99, with turns of up to 51 ms | 85 to 98 |
| The log's writer waits on a pipe, not a channel, to spare the scheduler its spinning | 65 to 74 | 66 to 75 |

## Fewer packets

On small machines with many stores a packet costs more than a request, and a link carries too little for a round to gather anything.
Gathering in the wire alone could not help, since a link's messages were already 50 ms apart. So the protocol sends less: a spare is
fed at every other pulse and answers on the lane that feeds it, and the entries of parcels and receipts wait for the next write or
pulse. With 35 stores, by `ss -ti`:

| TCP segments a second from all stores | Before | After |
|---|---|---|
| Idle | 21,465 | 16,224 |
| 10,000 requests/s | 47,071 | 34,941 |

A transfer's credit may take up to 50 ms longer for it. The lease still needs 20 probes a second for each cell, which is most of what
an idle store sends. Feeding spares still less often would bring their lag near the 700 ms at which they stop counting as current.
