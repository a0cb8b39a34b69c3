# The fifth year and the ordinary week, on a fifth of the machines

## The questions, written before the runs

Each feature below was measured alone, on one machine, where a packet costs a tenth of its real price and the data fits in memory. The smallest cluster with five sites of real stores can say:

1. Do two standbys, a hot merchant, a consumer of events and a backup fit together on the cores that the plain job needs, and through the loss of two sites?
2. With five years' history in buckets, do pages keep their aim, and how soon is a site whole again that returns on empty disks?
