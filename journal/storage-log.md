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
page cache, on a busy machine (`go test ./internal/storage -run xxx -bench Open -cpu 2`).

Space is written ahead, or recycled, only once a segment is half used, so a lab of small stores
allocates nothing. A random salt in each checksum makes a recycled file's old frames invalid.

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
