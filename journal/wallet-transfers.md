# Transfers are numbered by their log entry

## The problem

A transfer must be credited or returned exactly once, with parcels and receipts that are lost, repeated or late, and homes
that change. The first design gave each pair of cells a counter and had the receiver refuse gaps. It has two costs. The
counter is one more Put for each transfer, on three copies. And if an operator's forced promotion loses the end of a log,
the counter goes back: new transfers take numbers that the receiver has seen, and are dropped as repeats.

## Options

These were reasoned about, and only the last was built.

| option | why not |
|---|---|
| a counter for each pair, with a leap after a forced promotion | keeps the Put, and a leap is a gap, so the gap check needs an exception |
| the receiver keeps every id | one more Get and Put for each transfer, and state that grows with each |
| **the id is the debit's (epoch, position)** | chosen: nothing to write, and epochs never repeat |

These ids are not consecutive, so the receiver cannot see a gap. Instead a gap cannot arise: a parcel always starts at the
oldest unsettled message for its destination. The price is that a pair of cells moves at most one parcel, 1,000 messages,
for each round trip and commit. At the reference load a pair averages 0.3 transfers a second.

## What nearly went wrong

A receipt that says "settled through this id" loses money. A home settles a rejected message in an entry that never
commits, sends the next message, and seals. Its successor gets the second receipt and takes the first message as credited.
So a receipt names each message. `TestLateReceiptDoesNotCoverALostSettlement` is that trace.

## Limits

A forced promotion can still make or lose money: a lost debit may have been credited, and a lost credit may have been
settled. If the promoted copy holds debits that the old log never committed, their ids can be beneath the receiver's last,
and they are settled without a credit. `Reconcile` reports the pair of cells and the sums; it repairs nothing.

`Reconcile` is exact for a pair when neither state has seen a transfer that the other has not. Otherwise it checks a bound
and counts the pair as skewed. An exact check at any two moments needs the id in each credit's entry and two rounds over
the cluster, which was not built.
