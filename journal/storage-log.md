# One log for all copies, and what to do when it is damaged

## The problem

A store has about 154 copies and a sync costs about 100 µs of CPU, so they must share syncs. A shared
log then raises two questions: how it stays short when one cell is stuck, and what a bad byte costs.
The options here were reasoned about, not measured against each other.

## Our own segments

Putting entries in a Pebble database would write each again in flushes and compactions, only to
delete it minutes later. Pebble's record format alone has no random reads, which a lagging follower
needs. So the log is ours: a record's address is fixed when it is queued, and an index of 16 bytes
for each append finds it.

Opening a store of 154 copies with 924 MiB of log took 1.5 and 1.8 s in two runs, with the files in the
page cache, on a busy machine (`go test ./internal/store/storage -run xxx -bench Open -cpu 2`).

The next segment is written ahead, or recycled, only once the present one is half used, so a lab of small stores
allocates little. A random salt in each checksum makes a recycled file's old frames invalid.

## What a sync costs on one core

The 100 µs was measured on a large machine. On one-core virtual machines, 15 stores at 600 requests/s each kept their hosts 85% busy, of which
our process had 21% and the network's tunnel 23%. Each made 180 syncs a second, and those became 1,200 to 1,800 writes to the disk. At that
rate a store takes minutes to fill its first segment, which had not been written ahead, so every sync also committed the file system's journal.

Three builds ran side by side on five stores each, once at each rate. The figures are means, and the hosts' processors differ.

| Build | Disk writes a second, at 600 requests/s | Host idle, at 600 | At 1,000 |
|---|---|---|---|
| As it was (four of the hosts, in an earlier run) | 1,150 | 16% | |
| A new segment grows by 128 KiB at a time | 530 | 19% | 5% |
| **And the writer rests four times as long as its last sync took, up to 10 ms** | 350 | 27% | 20% |
| And the store goes round every 5 ms, not every 1 | 350 | 33% | 17% |

The runs at 600 shared each host with a sampler's shell, which took about 14%. That first made the syncs look like two fifths of the host, and not a fifth.

The rest adds up to 10 ms to a write, so only a store with one or two cores takes it, and none does within 250 ms of saving a record: a failover
waits for five syncs in a row. The longer round would have added as much again, for no sure gain. Syncing the home's own copy lazily, within
the standby's round trip, was not built, since the standby's appends alone would ask for over 100 syncs a second.
The longer round came later, with routers: see [a store's packets](store-packets.md).

## Torn or damaged

Only one batch is unsynced at a time, and each starts with a frame that can be searched for. A bad
frame with a batch after it was therefore synced, and is damage. A test flips every byte of a log in
turn. Damage to the very last batch looks like a tear; a restart changes the boot id, so the protocol
treats that store as a possibly older disk in any case.

Three answers to damage were considered.

- Keep the log up to the bad frame. The states may be newer than that, and newer than the records.
- Start empty. Safe, but one bit would cost a fresh copy of every cell on the store.
- Keep the states and the newest readable records, and drop all entries. Chosen: a state holds only
  committed entries, and the copy can catch up from a peer's log if that reaches back far enough.

## A stuck cell

Its entries are written again at the end of the log. One large record would be atomic, but every later
read would have to load it whole. So they go in pieces to a second log, and one last record switches to it.

## How far the log can pass its limit

- A store that falls behind runs more flushes at once, and its log passes the limit by about a quarter, or 16 MiB if that is more. On a slow disk or a full machine it may reach twice the limit, or 16 MiB over it if that is more. The store then refuses writes until its flushes catch up. Entries that a cell cannot yet trim come on top, and count twice while they are moved to the log's end.
