# The lab's network: proxies, and what their wake-ups cost

**Problem.** The lab needs 30 to 90 ms between sites and silent cuts, without root, from outside the nodes, on the same cores as
the system that it measures.

**Options, reasoned about and not measured.** `tc netem` and packet filters need root or user namespaces, and exist only on Linux.
Delay inside the nodes would put test code in the product. A goroutine and a timer for each stream is the simplest proxy, but an
idle Go process sleeps in whole milliseconds. So each site has a proxy with an event loop. The loop holds one mutex through each
turn, so a cut that takes the mutex is in force at once. The price is that the kernel acknowledges bytes across a cut.

**Measured,** on a 32-core virtual machine shared with other work (load about 2 for the first two rows, about 80 for the last).
The excess is the median over the configured one-way delay, with the receiver's wake-up.

| Loop | Excess, idle | Excess, 25,000 packets/s | Five proxies of an idle lab |
|---|---|---|---|
| Wakes for each read, 125 µs tick | 0.74 ms | | |
| Plus the kernel's arrival stamps, and waking 300 µs early | 0.43 ms | 0.29 ms | 1.28 cores |
| Stamps, 250 µs tick, deaf until a delivery within 1 ms, raw system calls | 0.57 ms | 0.54 ms | 0.57 to 0.72 cores |

The last was kept at first; [the load generator](load-generator.md) has what followed. It misses the aim of 0.3 ms, but an idle lab with the second took 3.2 cores, which no two-core laptop has.

**What was guessed wrong.** The loop's own code was expected to matter, and is about a tenth of its time. A packet costs about
10 µs to read and 15 µs to write, in the kernel, and one thread saturated at 50,000 packets/s. The proxies have not been run at
300,000 requests/s; that rate depends on the nodes sending several requests in a packet.

The busiest thread of every idle process, proxy or node, appeared to be Go's monitor: each ordinary system call wakes it, and it
then naps 20 µs at a time (1,300 `nanosleep` calls a second in a store, under `strace`). Raw calls in the clock alone changed
nothing, as sockets still woke it. With raw socket reads and writes as well (`internal/sys/rawio`), the five stores of an idle lab went
from 1.63 to 1.05 cores and the five members from 0.93 to 0.58, in one pair of runs.
