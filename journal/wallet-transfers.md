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

## A second force

A force leaves a copy behind whose log has gone another way. If a second force picks that copy, its outbox comes back with ids
beneath the receiver's last. The receiver took those for repeats, so the sender was told `completed` and nobody was paid. This was
first reasoned, and then shown by `TestRevivedTransfersAreReturned`. Ids were never reused, as no epoch is.

| option (only the last was built) | why not |
|---|---|
| refuse to force onto such a copy | it may be the only data left |
| the sender numbers its outbox anew after a force | it cannot know which messages were credited, and would pay those twice |
| the receiver keeps the last id of each epoch, and credits what it passed over | a home that was given up may still be sending, and its debits are lost: that makes money |
| **the same, but it rejects them** | chosen: the money goes back if the debit exists, and nothing happens if it does not |

It costs one Put for the first transfer between two cells in each of the sender's epochs. Each record points at the epoch before,
so a missing one means "no word" and gives the old answer. A table of last ids by epoch would have read a missing record as "never
seen", and returned transfers that an older release had credited.

The same work found money that was made silently by a *single* force. When the lost debit was the newest between two cells,
`Reconcile` took the receiver's state for the later one, and `verify` said `partial`. It now knows each state's last entry: a
sender that is past a message's id, and has no such debit, has lost it.

## Limits

A forced promotion can still make or lose money: a lost debit may have been credited, and a lost credit may have been
settled. `Reconcile` reports the pair of cells and the sums; it repairs nothing. A lost credit looks like skew in one
reading, so the receiver is [read again](bugs/lost-credit.md).

`Reconcile` is exact for a pair when neither state has seen a transfer that the other has not. Otherwise it checks a bound
and counts the pair as skewed. An exact check at any two moments needs the id in each credit's entry and two rounds over
the cluster, which was not built.
