# What a store does when its disk misleads it

## The problem

On c6eda86 every error from a copy's disk had one answer: erase the copy and fetch another. And every success was
believed. Both were wrong, in ways that were reproduced on running processes or in unit tests.

| Fault | What happened |
|---|---|
| Reads give EIO for 3 s on five stores | Each copy that met one was erased. Up to 36 cells stuck, and one lost all three copies. |
| A snapshot expires while it is queued | The error erased a standby's acknowledged tail. |
| One bit flips in a Pebble manifest | Pebble takes a bad record for the end of the file. The next flush stamped the newest mark on an older database. |
| `Prepare` is held up while the log rolls over | It created anew the file that the writer was filling. |
| The folder is deleted | Syncs of an unlinked file succeed, so writes were still acknowledged. |
| A write-back fails, and the store restarts | Linux keeps the pages and marks them clean. 47 KB of log were only in memory. |

The simulator missed them all because its disk is a model. That has one error, which is permanent, and is given to
only one copy of a cell at a time. It has no files, so no manifest, names or page cache. The engine's own tests crashed it
at every write, but damaged files only while it was stopped, and never failed a read.

## Failed reads

Three designs were weighed. Only the third was built, so there are no figures for the others.

1. **Retry inside the file system.** It hides the fault from Pebble and from the core. But a worker would hang on one bad sector with
   all its cells, so the retries need a limit, and past any limit the question returns.
2. **Stop the store,** as for a failed write. A lasting bad sector then stops it again after each start, and a blip needs a supervisor.
3. **Stand down, and keep the data.** The copy draws a new boot id, calls itself incomplete, and goes on as a tail. It becomes complete
   again by whichever comes first: its files read correctly, or a snapshot is installed.

The third needs no limit, and no judgement of whether an error is transient, since the race decides. So damage takes the same path. The
kind of error now decides only which alert is raised, and whether the recheck reads the tables that failed or all of them. It adds no
state to the protocol: a copy with a new boot id and only a log is what a restart without a state already gave.

| With 20,000 accounts, a write to each cell every 2 s, and 250 reads of history a second | Longest time without a write, from the errors' end | Failed reads | States replaced |
|---|---|---|---|
| EIO for 3 s on five stores | 2.6 s | 410 | 1 |
| EIO for 10 s on two | 2.4 s | not counted | not counted |
| EIO for 40 s on five | 2.8 s | 2,476 | 6 |

No ledger lacked a write. Keeping the log has a second gain: if both states of a pair are damaged, the spare is promoted from their logs
(the trace `damaged-pair`). Before, that cell stuck.

One thing is still given up without a replacement. A copy whose log has a damaged entry that its state needs may have the latest log of
an unverified pair. It would be chosen as the witness for ever, and could never hand over. So at the second bad checksum it drops
its log (`ErrLogLost`). A start likewise moves aside a log or a state that it has read and found damaged. At a start, a read that fails makes the store wait.

A flush or a compaction both reads and writes, and Pebble gives one error for either. A wrapper of the file system marks failed reads, which
replaces a test of the error's `Op` that knew only EIO.

## The manifest

Reading the manifest ourselves cannot tell a damaged last record from one that a crash tore. What tells them apart is a mark that is
known to have been synced. While the store runs that is in memory, and every opening of a database must reach it. Opening for writing
deletes the tables that the manifest does not list, so a read-only opening goes first. For a start, each flush writes its mark into the state's
marker file, which was empty. The first release ignores it. A record in the shared log would have saved one sync for each flush, but that release could not have read the log.

## Files that leave their place

Looking at the folder on a timer would acknowledge writes until the next look. So each sync of the log is followed by a `stat` of the
segment's path, before anything is called durable. That takes 2.8 µs (`BenchmarkCheckPlace`, on a busy machine), against 100 µs or more for the sync.
Older segments and the states' files are looked for by timer, as no acknowledgement rests on them alone. A file that is overwritten keeps
its inode, so the timer also reads back the newest record.

## The page cache

A start could write the last batch again, or drop the file's pages and read what the disk has. The second does not rely on what a file
system remembers of the failed blocks. Only the last segment and the manifests are relied on before a sync has returned, so only they are dropped, and the
rest of the log is still read from memory. On ext4 over a loop file whose write-back had failed, 0 bytes then differed from the disk, against 47 KB.

## What is not noticed

A stopped store that loses the end of its log, or a state's marker, starts as if on an older disk, with no alert. Nothing in the folder
shows that they were there. The boot id makes that safe.

## Details

- Damage in the log's last write is dropped, as torn by a crash. After earlier damage, only the copies that needed the lost records catch up from their peers. A running store reads its log back in the background and at `verify --all`, and retires a damaged file.
- Copies that have each lost different rows, or their manifests, rebuild themselves from one another. A cold index that no copy has is made again from the places.
- A copy whose read fails stands down until the read works or it is refilled. A start waits 3 s for such a read, or for as long as the disk reads nothing back.
- A running node reads back `node.json`, `followed.json`, `reservation` and a member's files every 10 s, and writes a damaged one again. A store does the same for `lost/` each minute. Stores and members also do so at `verify --all`.
- A sound record that the program cannot use fails its request, and is logged. The copy stays, since the others hold the same bytes.
- If another program takes the last room, the store frees its `ballast` of up to 16 MiB for the writes under way, and any further ones wait for room.
- The reserve of inodes is 8,192 or 25%, whichever is less.
