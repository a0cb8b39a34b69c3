# Preloading by a dry run, and old log off the loop

## The problem

No worker should wait for the disk, since its other cells wait with it. [Under a real limit](memory-limit.md) one still did for holds, returned credits, credits to closed accounts and old log.
The wallet's `Preload` was a list, kept by hand, of what a write would probably read. It also left out refunds, fees, imports and backlogs, and acknowledgements and timers had no such call at all.

## Writes

| Option | Verdict |
|---|---|
| Lengthen the list | It repeats each rule of the wallet, and nothing shows when it falls behind |
| Try the real write, and open the `Machine` again after a miss | On a long history every new key misses, and each opening scans the outbox |
| A dry run, with dry twins of the outbox's `Send` and `Settle` | Built first. The test below showed at once that the twins were wrong for a second message in one entry, and for a second spill |
| **A dry run of the real code, which the outbox undoes** (cf1b62d8) | Chosen |

A `Preloader` gets a `Tx` over the end of the log, whose changes are dropped. It is the type that real writes use, so it reads the rows that a change would replace, and no others.
A dry run may fail at any read, which is the danger of abandoning a write: a cursor that had moved would lose a credit. So `Outbox.DryRun` puts back its counts, and each queue, debt and cursor that changed.

The wallet's test rig now preloads each write twice, first with a miss on the way, and fails if the write then reaches any other row. `TestAPreloadThatMissesAtAnyReadLeavesTheMachineAsItWas` compares the memory.

Timers fire in order, as far as their rows are in memory, while those of the next 32 are fetched together. A backlog is likewise sent as far as it is in memory (0be51080). By arithmetic a wholly cold one drains at a block a pulse, or about 1,000 messages a second.

**The cost** is that a write runs twice, but only within a minute of a miss on that store. A transfer's dry debit took 2.4 to 2.5 µs on a crowded machine. The old list was not timed.

## Old log

| Reader | Now |
|---|---|
| The backup and `verify` | Read on their own goroutines, with no lock held. The worker reads only after that has failed, to meet the fault as usual |
| Senders, and applying after a start | Take what the kernel has cached. For the rest a reader fetches a MiB of the shared log, which serves the other cells too |
| A failover's choice between sending log and starting a tail | Log that is not cached counts as too long, so the outage does not wait for thousands of seeks |
| Moving a stuck cell's log | Reads it once before it takes the copy's lock |

## What is not shown

Tests show that each such read is put off, and that other work goes on. The simulator's runs with misses now miss in the log too: 400 such seeds passed, and 300 of them again with the change to backlogs.
**A gain on real processes was not shown.** Two stores had their caches emptied each second and 300 reads a second, under the `commerce` workload with a backup. Of 310 samples of their stacks, 49890310 had a worker reading old log in two. Of 314 afterwards none was reading, and one waited for a lock in an append. That is too few to compare.

## What still waits

- The first miss after a minute with none, since that is what turns preloading on.
- Opening a `Machine`, which scans the outbox, and a standby's reading back of the entries that it has not applied.
- Installing or erasing a state, for a sync of its folder, and the last step of moving a stuck cell's log, for two.
- The records that appkit's handlers read, if those are not in memory. They are not run twice.
- Forces, restores and disputes.
