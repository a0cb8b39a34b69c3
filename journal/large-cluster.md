# A million requests a second for 400 million users

## The question, written before the runs

The [lean cluster](lean-cluster.md) served a million requests a second for 40 million users, and its stores filled when a site was lost.
`scripts/plans/large.json` has ten times the users, and 25 stores of eight cores. One machine can hold neither its data nor its load, and charges a tenth of the real price for a packet.

`large-fifth.json` gives each machine the same requests and data, on a fifth of the machines. So it is the smallest cluster that can say whether a store of eight cores carries its share through a site's loss with a storm, with and without a backup.
It cannot show what 20 partners cost a store, or cells of 1.6 million accounts. The whole plan runs only once the fifth has met its aims.
