# Events from an index that is part of the state

## The problem

The only feed tailed the backup. A credit took 1.2 s at the median, a feed could not begin from now, and two stores that were down stalled every cell's rows for 51 s.
`GET /v1/events` is to give each committed write once, from any copy, after a cursor that never expires. But logs are trimmed within minutes, copies' segments differ, a row has neither position nor time, and old rows go cold.

## Where an old cursor's events come from

| Option | Kept for a transfer, on 240 B | Why not |
|---|---|---|
| Keep the log for as long as a reader needs it | 0 | A dead reader fills the disks, or its cursor expires |
| The log, and beyond it the backup's | 0 | Needs a backup, and that expires too |
| The log, and beyond it the rows of each period | 0 | A cursor lies within a period, and no row says on which side. The reader would get up to 30 days again |
| A position in every row | 8 | Every page would scan a whole period to sort it, and every application's rows would change |
| A copy of each event, in order | about 240 | Doubles the history, the log and the backup. Only this reads cold events in sequence |
| Keys in order, gathered over many entries | 36 to 84 | The end that has not been gathered is only in the log, which a snapshot or a backup's cut lacks |
| **Keys in order, a row for each entry, in that entry** | **56 to 104** | Chosen |

The last is `BenchmarkWrite` in `protocol/event`, for ids of 12 and 36 bytes, before a segment's own few bytes a row. The log carries 24 more, for the hot row that counts. The others are reckoned.
The index is a numbered table, so once cold it has one fingerprint for 20 rows, which comes to 0.6 local bytes a transfer.

The application lends two tables, and to everything else they are its own. So snapshots, backups, restores, audits and cold history needed no change, and **there is one way to read, whatever the cursor's age.** The log is never read.
A hot row is listed with its value, since it may change again.

Finding the last number by probing would spare the hot row. But a lookup of an absent row can match a cold group, and a failover would then wait for a bucket.

## Rows from before the index

`start` must give them, and no row says that it is one.

| Option | Why not |
|---|---|
| The reader scans the tables, and passes over rows with a flag or a later date | Every application's formats need the flag, and dates can fall. The cursor needs a key for each cell, and a ledger's keys go the wrong way |
| A row for each account with its version at the upgrade | Either a lookup for each write, which can go cold, or twice the hot rows |
| One index, which leaves a new row to the sweep if that has yet to pass it | An account's new events would wait for hours |
| Sweep only when someone asks for `start` | New rows would have to be noted until then, perhaps for years |
| **A second index, which the home sweeps together once. New rows ahead of it get a note, which it removes** | Chosen |

A worker sweeps 50,000 rows a second at most, and a cell's sweep goes on where it was after a failover. A lab of the released program with 300,000 entries was upgraded and finalized under load, and a store killed during the sweep. `start` then gave 600,792 events, as many as the export, with each account's versions in a row.
`lab seed` writes that index itself, each period's part into its volume. Otherwise every measurement on a seeded lab would have had a sweep beneath it, and 17 more local bytes an entry.

## Withdrawn cursors

A cursor has a hash of all its cell's events so far. Epochs would not do: a restored cluster goes on from the cut's epoch, which the lost one had passed too. The hash also catches another cluster's cursor, and folders that went back.
It cannot tell where two histories part. So the first write after a force or a restore notes a *branch*, and a cursor names the branch of its last event. If the cell no longer knows that branch, the reader goes back to the start.

## Readers

Stores keep nothing for a reader, and have no long poll. A gateway asks the standby or the spare of each quiet cell every 100 ms, all in one step so that the asks share packets, and only while a request is in progress.
A poll that waited at the store would have saved 50 ms, at three messages a page in place of two, and a table of waiters in every role.

[The reader](event-reader.md) has since been rewritten. A gateway keeps pages for a few seconds under their position. Readers at one position so share the asks and the JSON, and a reader's next request finds what was fetched ahead. Without that, a page of 1,000 would cost 256 asks and a round trip.
A follower needs no lease, since its page can only be short. `now`, a withdrawal, and the empty page of a request with no wait come from the home.

`now` has no answer for a cell that is behind. A 503 would let one cell delay the rest, and to begin when it returns would miss writes. So the cursor keeps the time, and every 16th row of the index has one.

## What the tests found

The fuzzer made a cursor with a sound CRC that was at the start, and past the index too. The store took that for a lost row. The simulator found two bugs, within 150 seeds with wrong rows:

- A home whose hot row was stale withdrew a sound cursor. Such a page now waits for the standby's check, as any read does that rests on an unproven row.
- I had spared the standby the sweep's scans, so that no write would wait behind cold ones. A row that the home lacked was then missed for good. The standby now repeats them, but for their cold parts.

## What a second reader found

- **A force can revive entries, and the cursor went back too little.** The drill `force-with-loss` failed two runs in three, both with the seed 485059658. A frozen standby held entries that its home then dropped and wrote again. The force kept the standby's, so the histories parted before the branch, and a reader missed those and kept the lost ones. After a force a cursor now goes back to the start. To go back less, a branch would need the number of rows that the forced copy knew to be committed.
- **A restore forgot a force,** which leaves no branch until the cell's next event. Writing the branch with the next mark of a cut would not do, since a force can revive a mark too, and a standstill has none.
  So the backup's heads carry the cell's latest force, and the restore begins its branch if the rows lack it. Seen the other way, a cursor that had read revived events did not name the force, and a restore to before that took it back too little. Every position now names the last force.
- **A 410 could skip events.** A request took a gateway's page from before a force, was then withdrawn, and got the cursor of the parting without the kept events before it. It now gives what it has, and the next request gets the 410.
- **Two restores of one cut named their branches alike.** After a further force, a cursor from the first life went back only to the end of the second's branch, and missed all of that. A branch's name now comes from its first entry.
- **A restore that lost earlier rows withdrew nothing,** since the position after them was the newer index's row 0, with the sum 0. It now stays among them until there is a newer event. Their sum depends on where the sweep's steps ended, so a restore to before the sweep withdrew 62 cells where at most 4 had lost an event. A second sum and a mark for the end would cure that.
- **`now` could bring events,** from other readers' pages. A relay that was killed while its webhook refused those had no cursor yet, and began again at a later now.
- **`cell accept` knew nothing of the index.** With a stale head its numbers would have been used again, and a lost ledger row stopped every cursor. It now raises the counts and leaves a mark. With that mark a reader passes a lacking row, once the standby agrees that it is lacking.
- **Under steady load a 410 came 17 s late,** when the load ended, and the cell was not `behind` meanwhile. A request takes only a withdrawal that it asked for, and other cells' events ended each after 20 ms. By the same rule, a reader that came back after its pages had aged got only the near cells. A request now waits up to 400 ms for such asks.
- The simulator's consumers got 35 cold events a second from a cell, and ran out of time on one seed. Reads ahead shared the callers' turns, so a copy had only three. They now have 256 turns a store of their own, and a page asks for 64.

Many readers hurt callers. This is one gateway of one core, with 200 deposits a second beside the readers, and the whole lab and its clients on four cores. Each is one run of 3 to 5 s.

| | Before | After | By |
|---|---|---|---|
| 512 ask for 4 MiB and never read: the gateway's peak memory; callers' p99, which is 187 ms alone | 3,150 MB; 2,536 ms | 253 MB; 188 ms | Answers share a quarter of what connections may still keep |
| 500 wait on a quiet cluster: the gateway's CPU | 95% | 21% | The gap between looks grows with the readers |
| 500 follow: callers' p50, which is 104 ms alone | 181 ms | 146 ms | The same |
| | | 137 ms | Readers queue at a lock of their own |
| 512 read from the start: callers' p99; failures | 5,076 ms; 6, with the changes above | 761 ms; 0 | Two asks about new positions to a cell at once |

## Measured

`cellgate bench --users 5000 --rate 6000 --workload transfers --http2 --stores 1 --gateways 1 --consumers N`, for 6 s, three times each, and but for one consumer in turn. The whole lab and the consumers had four cores of a busy machine.
Each consumer reads everything, at a site of its own, and is compared with the ledgers. A delay counts from before the commit.

| | Before the index | No consumer | One | Three |
|---|---|---|---|---|
| Servers' CPU for a transfer, µs | 237, 254, 263 | 246, 269, 294 | 297, 310, 316 | **330, 350, 361** |
| Callers' p99, ms | 201 | 201 to 205 | 203 to 207 | 201 to 205 |
| Delay: p50; p99, ms | | | 229; 329 to 350 | 244; 362 to 387 |
| For writes within 2 s of a site's cut: p99; longest | | | | 631 to 675; 1,123 |
| Catching up, events a second | | | 111,000 to 130,000 | 125,000 to 152,000 |

The index costs 4 to 11% of CPU. **Three consumers cost 23 to 34% more, and the aim was 10%.** A transfer is two events, so they take six. In a profile each took 4.6 µs to become JSON, and 2.5 µs to read at a store.
That alone is 16%, and the rest is 7,700 asks a second, which do not grow with the load. Readers at one gateway share both. To go further, `Table.Row` would have to write JSON without boxing its 22 values, which is half of that time.

Catching up was first 82,000 a second, since the client decoded each page before it asked for the next. Decoding side by side gave 137,000, and 96,000 with the default limit. Quoting plain text without the library took a gateway from 4.3 to 3.4 µs an event.

## Left

- **Cold events are slow.** Each takes a read of a place, and a store has 256 under way ahead of its pages. At 30 ms that is 8,500 a second for each store, by reckoning. Only a copy of each event would do better.
- One cell gives a reader one page a round trip. That had 2,048 events, [too few for a hot account](first-small-runs.md#events), and now up to 8,192.
- A copy that `cell accept` has taken without some rows of the index itself leaves a cursor at the first of those, and the cell `behind`.
- Neither Debian nor conda-forge has a Kafka broker. The relay is tested against franz-go's `kfake`, which speaks the protocol, with SCRAM.
- `relay` is only in the wallet's program, since it uses the wallet's client.

## Details for readers

- A cell that is behind at `now` begins a little earlier. A cursor serves for any of the cells that it began with, and keeps its place in the others.
- A 410 has the `cells`, and a `cursor` from before the first lost event: after a restore usually from its cut, and after a force from the cells' start. A restore to before the stores had indexed the rows from before the upgrade may withdraw a cursor that has lost nothing.
- An application's record that changed before it was indexed comes only as changed.
