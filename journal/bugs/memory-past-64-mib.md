# A few connections with no token took gigabytes of a gateway

**Found by** an independent tester of the edge.

**How it showed.** 25 connections sent 68 kB each: 4,000 unfinished streams that repeat long headers by index. The gateway grew by 1.9 GB and answered nothing for 7 s.

**Cause.** The limit of 64 MiB was checked after a connection's whole read had been expanded. A connection over it was shut down and counted as free at once, though its memory was freed a turn later. Every other connection of that turn could then do the same.

**Fix.** An evicted connection counts until its memory is freed. A read's expanded headers are bounded as they are decoded, and while the total is over the limit each connection may add only a little. Requests past that get 429. The tester's case then took 185 MiB.

**Cost.** A few additions for each request. The process can still be well over 64 MiB larger for a moment, since freed memory waits for the collector.

**Tests.** `TestConnectionsInOneTurnCannotEachTakeTheMemoryOfAll`, `TestTheLargestHolderIsEvictedAndCountsUntilItIsFreed`.
`FuzzHTTP2Cost` repeats any block of headers and any frame to 64 kB, and allows 24 MiB of allocation. Its seeds take up to 11 MiB, and 41 without the bound on expanded headers. Our first limit of 64 MiB passed that too.
