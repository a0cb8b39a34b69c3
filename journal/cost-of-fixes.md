# What the fixes since ee73f9b cost on the request path

Several fixes touch it: a gateway asks the kernel about each write's connection, messages carry a few more fields, a store's hash is seeded, and the event loop takes one more lock a turn. They were timed together, and not one by one.
[Results](../docs/results.md#one-large-machine-against-earlier-commits-and-peers) has the method and every run.

At 150,000 requests/s a request takes 73 to 75 µs of server CPU, against 69 to 70. Gateways went from 37 or 38 to 42 or 43, and stores did not change. The likely cause is the system call for each write, which keeps a
gateway from paying for a caller who has gone; that was not measured alone. At 15,000 the runs overlap, though gateways again took more (80 to 89 µs, against 70 to 77). The outage of a cut and the latencies did not change.

The cost was kept. The appkit's extra decode and record for each write were not timed.
