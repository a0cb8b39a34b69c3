# Returning by difference

## The problem

A store that was away for 110 s missed 5 MB of writes, and fetched its 1.25 GiB again. Two things did that. After a minute its cells had
other spares, so on its return it erased its copies. And had it kept them, the homes' logs reach back only five minutes.

## Options

Only the last was built. The others were reasoned about.

| Option | For | Against |
|---|---|---|
| Hold the shared log back for an absent copy | No new format | One absent store pins every cell's entries, or has them moved again and again. Each copy that might become the home must know who is absent. A start reads the whole log |
| Write trimmed entries to a file for each cell | The follower's path does the rest | Every entry is read and written once more, on three copies. The returning store applies each one, hot balances and settled transfers included |
| A position on each key, and a scan | No history to bound | It reads the whole cell, so it takes ten times as long at ten times the age. Deleted keys need tombstones kept, and every value changes format |
| Compare hash trees | Repairs anything | Writes are spread over all accounts, so every leaf differs. Keeping the tree needs each key's old value, which a spare never reads |
| **Keep hard links to the tables of each flush** | They exist anyway, sorted, with deletes, and each key once. The receiver ingests them whole | The first may repeat what the copy has |

A flush's tables give the state at its end when laid over the state at *any* entry within it. So copies need not flush together.

The result is offered to the protocol as an ordinary snapshot: a checkpoint of the old state, with the tables ingested. An erased state is
kept by the engine alone, and the copy still reports itself empty. So no safety rule changed, and the controller cannot mistake a kept state for a copy.

## Proof and digest

Marks are unique through forces and `recover`, but a cell restored from a backup can use an epoch again. So the proof is a hash of the mark and a digest
of the entries, kept for each entry at 8 bytes, and followed back from the source's own state.

A digest of the whole log would never agree between copies that were upgraded at different entries. Ours forgets an entry after 64 more, so they come to agree.
A digest of the whole *state* needs the old value of every changed key, which is a table read for each write on a spare. Instead each buffer keeps a sum of
its own pairs, where the old value is at hand. The receiver checks the base, the chain and each sum. That shows that it applied the right changes to the right
state. It cannot show that the old state had not gone wrong by itself: that is left to checksums, the standby's check and `verify`, as after catching up from the log.

## Measured

Two labs of five stores, 100,000 users and 2,000 requests/s. A site was killed for ten minutes, by when the logs had been trimmed. One run each, on a very busy machine.

| Entries seeded | The store's states | Copies that came as differences | Received | From its start until the last had come |
|---|---|---|---|---|
| 2 million | 110 MiB | 153 of 153 | 29.5 MB | 31 s |
| 20 million | 1,023 MiB | 153 of 153 | 29.6 MB | 32 s |

It had missed about 38 MB of log, estimated from what the other stores wrote. The time is the controller's, which gave back about six cells a second.

A state used to be flushed only when its buffer was large or its segment due. A quiet store closes a segment about once an hour, so the first table could have
repeated an hour of changes. States are now flushed within 2.5 minutes, which bounds the repeat, and what a crash adds to it, at half of a ten minutes' absence.

## A copy that does not fit

The listing gives the size before anything is written, so the receiver refuses there, and checks again at each table. That alone would not do. A spare takes
the log's tail while it waits for its snapshot, and can trim none of it, so it also stops taking that. The source has the opposite risk: its snapshot keeps the
tables that compactions replace. It lets go when its disk is full and still filling, which costs little now that a fetch keeps its tables.

With 240 MiB free on two disks and a cell of over 400 MB, both stores refused it and stayed at 86% used for five minutes. Before, both exited.

## The limits that age brought

| Limit | Cause | Change |
|---|---|---|
| Restarts lengthened failovers | A start made each segment young, so nothing was flushed, and each start applied all of it again | A segment's age is its file's. That alone would still let five minutes pile up, so what a start has applied again is flushed at once |
| No cell over 550 GB could be copied | 65,535 files in a listing | The bound is the listing's bytes, and a chunk's file is found by binary search |
| The scrubber never reached the later cells | It began at cell 0 | It writes down its place |
| A write read 150 KB | Without room for all its filters a copy lost them all, and its accounts too. Pebble then read whole filters | Below |

The simulator missed all four: its runs last seconds, and it checks answers, not costs.

In a lab at 1,500 requests/s, a site was killed and restarted and then another cut, 129 times in 13 minutes. From the verdict to the last opening, the median was
0.18 s in the first ten cuts and 0.15 s in the last ten. Cuts 10 to 19 took 0.5 to 1.3 s, while the machine's load average was about 400.

A later run made 300 failovers in 20 minutes: every 8 s one site was killed for 2 s, and another then cut for 2 s. The lab and its load had three cores of a machine whose load average passed 240.
The median of each fault's longest write was 0.79 s in the first ten, and 0.57 to 0.80 s in each ten from the 191st to the 280th. So nothing grows with restarts.
But **that run failed its check,** on 90 waits over the bound and with no wrong answer. From the 44th to the 190th, and in the last twenty, stores refused writes as overloaded, and waits reached 139 s.
The cores were full when we looked, and the cluster recovered by itself while the faults went on.

The same faults were then run once on `89acef4`, with six cores that were 31 to 59% busy. The earlier run's load was not recorded, so it may have differed. This one was a `bench --plan` of 1,500 requests/s
to 20,000 users, with probes every 400 ms, and one store and one gateway a site. Each of the 300 faults failed over 102 cells or more, and 153 at the median.

| Write outage | Median | Longest |
|---|---|---|
| The first ten | 0.595 s | 0.739 s |
| The last ten | 0.625 s, or **5% more** | 0.826 s |
| All 300 | 0.595 to 0.663 s in each ten | 0.893 s, the 72nd |

No request failed at a surviving site, and the check passed on 5.8 million attempts. Why the run on three cores stayed overloaded for so long is still not known.

### Filters that do not fit

All of a key's bits in Pebble's filter lie in one line of 64 bytes. So the upper levels' filters stay in memory, and of the rest a write reads the 1 KiB page
with its line. Pebble's checksum covers only the whole filter, and a lost bit would let a payment apply twice, so each page has a checksum in memory. A false
positive is looked up without filters: through Pebble's it would read a few hundred KiB for one write in thirty.

Smaller tables would have smaller filters, but only for new data, and with many times the files. No filters at all would cost a block and an index on each level.

`go test ./internal/store/storage -run xxx -bench AgedWrite -benchtime 2000000x -cpu 2` is one cell with its share of the memory. It has the engine alone, with
compactions, so the same microseconds are a smaller share of a whole write. The load average was 90 to 400.

| Keys | CPU for a write, in three runs | The writer's own, in the last two | Tables read |
|---|---|---|---|
| What the filters have room for | 25.4, 32.6, 23.0 µs | 13.1, 10.3 µs | 2.6 to 2.9 KB |
| Ten times that | 32.9, 30.5, 24.0 µs | 15.5, 12.4 µs | 3.8 to 4.1 KB |
| Ten times, before the change (one run of 200,000) | 106 µs | 98 µs | 247 KB |

The first pair ran one after the other, and the others side by side. Those differ too much to judge a limit of 20%, so we ran three more pairs side by side, each process pinned to a core of its own
with `-cpu 1`, and swapped the cores each time. Ten times the keys cost **11, 13 and 12% more** (24.3 to 27.0, 24.6 to 27.8 and 30.5 to 34.2 µs), and read 3.9 KB. The writer's own part rose by 36 to 51%. A fourth pair, whose cores also carried a lab, gave 19%.

## What a fetch takes

- A store that needs a copy fetches a snapshot from another. If it has an older state of that cell, it fetches only the difference, and the segments and files of the cold index that it lacks. No place is needed, and no cold row travels, but for those that a restore has put in the state's folder. A fetch that is interrupted carries on where it was. For that, a store keeps the state of a cell that has left it for 24 hours, unless the disk runs short or the site has left the cell's region.
