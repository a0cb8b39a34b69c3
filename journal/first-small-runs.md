# The fifth year and the ordinary week, on a fifth of the machines

## The questions, written before the runs

Each feature below was measured alone, on one machine, where a packet costs a tenth of its real price and the data fits in memory. The smallest cluster with five sites of real stores can say:

1. Do two standbys, a hot merchant, a consumer of events and a backup fit together on the cores that the plain job needs, and through the loss of two sites?
2. With five years' history in buckets, do pages keep their aim, and how soon is a site whole again that returns on empty disks?

## Method

6db84a79 ran each once, on five stores and five gateways of eight cores and five members of two, with the lab's round trips. The machines were virtual, their packets passed a tunnel, and other tenants took up to 46% of one. MinIO on two further machines, 2 ms from every site, held the buckets.

| | The week | The fifth year |
|---|---|---|
| Data | 80 million users, 100 million entries | 700,000 users, 70 million entries over 1,825 days, of which 30 are local |
| Requests a second | 200,000, of which 20,000 pay one merchant | 50,000 |
| Beside them | Two standbys, a backup, and a consumer of all events | |
| The fault | Sites c and d frozen for 20 s, in a storm | Site c killed for 18 s, and back on an empty disk |
| The check | Passed, on 28 million attempts | Passed, on 8 million |
| Steady reads, ms: median; p99 | **44;** 197 | 42; 149 |
| Steady writes | 164; 474 | 121; 207 |
| Isolated; open; first write, s, of the median cell | 0.33; 0.49; **1.02** | 0.18; 0.31; 0.47 |
| The outage | **1.27 s,** where the aim is 1 | 0.51 s |
| First attempts that failed at surviving sites | 1,316 of 25 million, in one second | None |
| Three copies again, after the return | **Not within 53 s** | 8 s, for 0.44 GB |
| Events: median; p99 | 0.28 s; **26 s.** None of 14 million was out of place | |
| The backup's age, s: median; most | 2.7; 23 | |

So the features fit together, with the stores' hosts about half busy, and give right answers. The bold figures are misses that no run on one machine had shown.
The fifth year cost nothing that shows, but its history is a two-thousandth of the real one.

The first seeding, of 200 million entries, filled the buckets' disks. An entry takes 106 bytes there, but each of a cell's three stores writes the same objects, and MinIO keeps what is overwritten for some minutes.
