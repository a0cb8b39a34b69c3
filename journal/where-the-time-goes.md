# Where the time goes

## The questions, written before the runs

One machine can hold neither the data nor the load of `scripts/plans/large.json`, and charges a tenth of the real price for a packet. The fifth has 4 partners for a store where the whole has 20. So only the whole plan can say:

1. At a million requests a second, how far is each phase from the least time that these machines and links allow, and what are they doing meanwhile?
2. At what rate do the same 420 cores fail, and what fails first?
