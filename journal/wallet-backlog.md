# Old pending transfers wait on disk

## The problem

A home read its whole outbox when it opened, and held it in memory. So transfers to stuck cells lengthened every failover of the
payers' cells. The limit that bounded this, 100,000 for a cell, was shared by all destinations, so four stuck cells stopped a cell's
transfers to the other 251. The test of that limit asserted the refusal. The simulator's outboxes hold a handful of messages, and no
drill sent to stuck cells for long.

## Options

Only the last was built. Three things decided: a state's `Scan` walks all its unflushed changes, so a write cannot afford one;
nearly every transfer is settled within a second; and a sender's unsettled sum is needed for every credit, to keep room for returns.

| option | why not |
|---|---|
| drop the shared limit | memory and the outage then grow 64 times as far |
| refuse transfers to a cell that is not serving | a failover of the recipient's cell would fail payers' requests, and a cut link is not seen |
| open first, and load the outbox in the background | memory still grows, and credits must wait for the senders' sums |
| key the outbox by destination, with the sums on disk | every transfer pays about four more Puts, parcels need scans, and old states need rewriting |
| **the latest 1,024 in memory as before; older ones linked into a list on disk for each destination** | chosen |

A transfer that is settled in time costs what it did: 3 Gets, 8 Puts and 265 bytes in `BenchmarkTransfer`. One that is spilled costs
three more Puts then, and two or three when it is settled. Age is counted in later messages, not in pending ones. Otherwise one stuck
transfer would hold the floor down, and opening would step over the tombstones of all that were settled since.

An old state is one with no backlogs, so it needs no migration: it opens as slowly as before, and each new transfer spills 32 old ones.
The floor has a new key, since it now passes over messages that are not settled, and the first release would have lost them silently.

Receipts now settle only from the oldest message on. One that comes out of turn is ignored, and its messages are sent again.

## Measured

A lab of two stores a site, on six cores of a 32-core AMD EPYC whose load average was about 90. Three stores were killed, which left 13
cells stuck. Payers homed at site e sent to those. Then e was cut, while a caller in c wrote to each of its cells. One run each.

| | first release | now |
|---|---|---|
| 100,000 pending from one cell: a transfer from it to a healthy cell | 429 | 200 |
| the same: longest gap in a cell's writes, median and worst of 68 cells | 0.45 s, 0.58 s | 0.41 s, 0.52 s |
| 3 million pending from 68 cells: the gap, of 64 cells | 1.07 s, 1.13 s | 0.45 s, 0.56 s |
| the same: anonymous memory of e's two stores, from 31 to 34 MiB | 1,187 MiB | 482 MiB |

That memory includes the write buffers and block caches, which any 3 million writes fill and which have limits of their own. The outbox's
part is held to 1,024 messages by `TestPendingTransfersCostNeitherMemoryNorReadsAtAFailover`. Opening 1,024 takes 0.5 ms; 25,000 took 13 to 17.

Both labs were then started whole on the new program. Each had credited exactly 3 million when `lab up` returned, and `verify` said `sound`.

## What followed from it

These two were found by reasoning, not by a failure.

- When stuck cells reopen, every backlog is due in the same pulse, and each message is two reads. So a worker's homes share 4,000
  messages a pulse, their destinations take turns, and a retry to a silent cell reads just one.
- `verify` lists a cell's unsettled messages in one message of at most 8 MiB, which only the shared limit had kept it under. It now lists
  65,536 and adds up the rest. While it audits a cell it still holds that cell's outbox in memory, as it does the accounts.

The alert is on the time since a destination last took anything, not on the count: one transfer that waits for an hour matters, and a
payroll's 20,000 in flight do not.
