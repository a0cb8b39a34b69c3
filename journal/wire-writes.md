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
