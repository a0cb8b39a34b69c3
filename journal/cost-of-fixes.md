# What the fixes since ee73f9b cost on the request path

Several fixes touch it: a gateway asks the kernel about each write's connection, messages carry a few more fields, a store's hash is seeded, the event loop counts its absences, and a home [sweeps its state](bugs/wrong-state.md).
They were timed together at four commits, and not one by one. [Results](results-to-37f6551.md#one-large-machine-against-earlier-commits-and-peers) has the method and the later runs.

**At 301decf, before the sweep,** three runs each:

| Requests/s | Commit | Outage, s | p99 above the floor, ms: reads | Writes | Server CPU per request, µs |
|---|---|---|---|---|---|
| 15,000 | 301decf | 0.39, 0.39, 0.38 | 4.7, 4.9, 4.8 | 8.5, 8.9, 8.7 | 207, 234, 221 |
| | ee73f9b | 0.40, 0.39, 0.39 | 5.7, 4.6, 4.7 | 13.9, 8.4, 8.7 | 225, 196, 208 |
| 150,000 | 301decf | 0.40, 0.45, 0.40 | 8.9, 8.7, 9.0 | 17, 17, 17 | 74, 75, 73 |
| | ee73f9b | 0.44, 0.40, 0.41 | 15.5, 9.1, 9.1 | 29, 18, 18 | 69, 70, 69 |

Gateways went from 37 or 38 µs to 42 or 43, and stores did not change. The likely cause is the system call for each write, which keeps a gateway from paying for a caller who has gone; that was not measured alone.

**With the sweep,** the benchmark's steady phase falls within the first one, when a read of a key that has not been compared is an entry in the log. Stores then take 39 µs against 28, and the slowest reads a round trip more.
After a warm-up of 40 s they take 31 against 29, and reads lose that round trip. That state had a million accounts. The first sweep lasts in proportion to the keys, and was not timed on a large one.

The second sitting's host took away up to a quarter of the CPU. In one such run the fixed build fell behind, to 121,000 requests/s and an outage of 4.9 s, where ee73f9b did not.
Whether the extra CPU or the changes to admission did that is not known.

**At 120a2a5,** on a quiet host, the medians were 73 µs against 66, and an outage of 0.47 s against 0.43. Earlier sittings showed 10 to 20 ms of that. The rest may be the standby's check of what a new home loads, which was not timed alone.

**At 625e7ed** a home syncs only after its standby. In three runs each, writes' p99 above the floor was 39, 39 and 40 ms against 27, 15 and 14, CPU 72, 69 and 72 µs against 70, 63 and 62, and the outage 0.44, 0.49 and 0.45 s against 0.43, 0.43 and 0.42.
Most of that p99 was [a wait for a pulse](bugs/unchecked-write-in-doubt.md): a1debfb has 22 ms. At a tenth of the rate the outage is the same as ee73f9b's, so the rest of it comes with load, and is no added step.

The cost was kept. The appkit's extra decode and record for each write were not timed.
