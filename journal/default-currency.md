# Naming the default currency

Accounts that state no currency have the cluster's default one, which an operator names once. If two cells ever had different names, a transfer between two such accounts would turn shillings into dollars.

| Option | Why not |
|---|---|
| A field of `cluster.yaml` | Nodes can have different files, an edit would rename all the money, and a restore into a new cluster would lose it |
| In the controller's records | A machine sees only its cell's state, and a backup has only that |
| A command that writes to each of the 256 cells | It can be killed half-way, and the request for one cell could be sent with another name |
| Rewrite each account | 40 million writes, with a mixed state throughout |
| **Cell 0 decides, and sends each other cell a message** | Chosen. One log orders rival names, the outbox finishes the job through any failover, and the name is in every backup |

Accounts and messages keep the empty name, and the receiver resolves both sides with its own default. So default accounts pay each other while only some cells have heard.
We first put up with needless returns meanwhile, between a default account and one that states the name. [Each batch now carries the name](bugs/money-outruns-currency.md). The answer waits for all 255 acknowledgements.

A home keeps the name in memory, so a balance costs no further read. A query takes it from the applied state once, since the entry that set it may yet be lost.

**The limit.** A force can lose the name in one cell. `verify` reports that, and the next transfer to that cell, or repeating the request, mends it. If cell 0 loses it and the operator gives another name before then, the cells disagree for good. `verify` reports that too, and transfers between them are returned.

An export sees one row at a time, and so shows the default currency as empty.

## Details

- The answer to the naming waits until every cell has the name. If time runs out first, `pending_cells` counts the rest, which get it when they next serve. After a restore or a force of cell 0, the first naming asks every cell for a name that was lost. It gets 409 if one has another, and 504 while one has yet to answer. A forced cell that has lost the name gets it back from the others as it opens.
