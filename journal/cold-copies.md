# Copying, checking and seeding above cold rows

[Cold history](cold-history.md) takes old rows off the stores. Snapshots, repairs, `verify` and `cell lost` had all assumed that a copy has every row, and that equal copies have the same ones.
Neither holds now, since each copy adopts a volume at its own time.

## Snapshots

A snapshot lists the [index's](cold-index.md) runs with the segments, under one lock. A run's name has a range and a digest that adds up, as a segment's does. So the code that matches, resumes and shares out segments took runs too.
It needed one more rule. A volume may have no rows, so equal digests do not show that two lists of runs reach equally far.

| Question | Answer |
|---|---|
| Where is damage found? | At the source, page by page as it sends. One check before the last byte, as a segment has, would silence a source for the seconds that 4.5 GB take |
| And a wrong run? | The receiver audits it in steps, at 200 MB/s for a core (`BenchmarkDepth`). One that its own sound copy has is not read again |
| The volumes' directories | They do not travel, since they are a cache. A store keeps its own, and fetches the rest later |
| No copy has a sound index | It is made from the places in a folder apart, and then moved in. Mending it in place raced with the check that reopens a copy, and would have deleted a nearly whole file while the places were down |
| No copy has a manifest | The periods come from whatever rows are left of any copy. The index on the disk says how many were adopted, and the digests prove it |

A store that was away while the others merged their index fetches all of that run, and not only the new volume's share.

## `verify`

Copies are compared by their hot rows and the sum of the others, which is the same wherever those lie. Only the copy that the application audits reads cold rows.

The first plan was a checkpoint for each volume. But the wallet looks up the entry before each account's run, to compare dates. That is a call to a place for each account in each volume: 400,000 times 60 in a full cell, at 30 ms.

- **All the cold rows that are new to a store make one stretch.** The first has no earlier entries to look up.
- **A checkpoint is kept at the end of the latest period,** which is a boundary for ever. If `verify` runs once in each `local`, it has that before the rows leave, and reads no place.
- **A routine run does not compare a date with a cold entry's** (`kv.Tiered`). Balances, versions and keys are still matched across the boundary. `--all` compares the dates too.
- The same lookup hid in the rolling of a view, where each new entry matches its cold group. Every copy would have called a place for it.

A place that is down makes the verdict `partial`, and an object that no place has makes it `faulty`. Neither counts against a copy.
Checkpoints stay on the store that made them, so a cell's new home reads all its cold rows once.

`cell lost` asks both states for their periods, and passes over those that they share. A state that was set aside still reads its own later volumes, since no object is deleted.

## Seeding

Building volumes as a store does takes 20 to 26 µs a payment, one after another, since each fetches rows to carry from those before.
A made-up history can simply make those rows again. So a cell's volumes are written side by side, and none is read back.

In `BenchmarkSeedCold`, one cell's 15 million entries took about 3.5 µs of CPU each, of which 1.3 was Zstandard. Adopting is about 0.8 more, on one core for each cell.
Each volume also costs about 4 ms in files and syncs, which is a minute of CPU for five years of 256 cells. Ten million entries took 141 bytes each in the place.

Hosts seed their stores apart, and must arrive at the same rows. So a seed's folders and secret come from a hash of the cluster's id and the history, and all three copies write the same objects.
