# The wallet's records are laid out for the fewest Gets and Puts

## The problem

A write's Puts are made on three copies and its Gets on one, and each costs microseconds in the storage engine. The
wallet's own work is small beside them, so the count is what to design for.

## Measured

`go test ./wallet -run - -bench .`, on one core of a busy 32-core AMD EPYC, over a map, with a 36-byte key:

| | Gets | Puts and deletes | bytes | wallet's own time |
|---|---|---|---|---|
| deposit | 2 | 3 | 114 | 0.9 µs |
| transfer, both cells, one message to a parcel | 3 | 8.004 | 265 | 3.2 µs |
| balance | 1 | 0 | | 0.5 µs |

`Open` takes 18 µs with 20 unsettled messages and 19 ms with 25,000. Generating one full-size cell's history (3.2 million
records, 169 MB) takes 1.7 s.

## Choices

The alternatives were counted, not built.

- **A key's record points at the ledger entry.** A copy of the result would store it twice. A replay pays a second Get.
- **A transfer's status is derived** from whether its message is still in the outbox. Storing it costs a Get and a Put for
  each transfer. Only a return rewrites the key's record.
- **The outbox is keyed by id alone, with a floor written every 256 settlements.** `Open` is on the failover path, and
  would otherwise step over a tombstone for each message not yet compacted away. A floor for each destination would cost
  a Put for each receipt, and at the reference load nearly every receipt covers one message. While a destination is stuck
  the floor cannot rise, and `Open` depends on compaction again.
- **The nonce of a PUT has its own record.** In the account's record it would be rewritten with each balance.
- **The account's record repeats the newest entry.** Dropping it saves a Put for each entry, but turns each balance read,
  70% of all requests, into a scan that no bloom filter helps.
