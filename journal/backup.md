# Backups: a cut, an archive, and a restore through the log

## The problem

Cellgate had no backup. Data folders copied under load and put back left 77 cells closed and the money unbalanced: cells copied at different
instants hold credits without their debits. No test had asked, since none ever lost more than a pair of disks.

## The cut

| Option | Verdict |
|---|---|
| Stop all writes for a moment | An outage each time, and one slow cell stops the rest. |
| Each home marks by its own clock, and messages carry the number | Needs no leader. But one clock that is an hour ahead spreads to every cell that hears from it, and these then mark nothing for an hour. |
| A number in Raft | A sync on five members each second, in the queue that failovers use. |
| **The leader counts, outside Raft** | Built. Any number is safe to announce, as a mark stands for all that it skipped. A new leader goes on above the highest that cells report. |

Only the first row was ruled out by the goal; the others by argument, not by building them. The number is one more byte on batches and their
acknowledgements. With no backup there is no other message, entry or sync. Members pass the leader's number to every store, since a home may not hear the leader.

In the simulator, stores hear of cuts up to 2 s late or never. 60 seeds check 2,656 cuts, 1,928 of them with transfers in flight. Without the mark before a
batch 43 of the seeds fail, and without the mark before an acknowledgement 42 do.

## The archive

- **Homes upload, not spares.** Every store has the same mix of roles, so the cost is the same, and a cell that makes marks always has a home. That removes the
  rule for who steps in.
- **Nothing is queued.** An upload reads the store's log. If the log has gone, a snapshot is taken. The bounds on memory and disk so need no code.
- **One object a second for each store,** not each cell. A reader then needs a temporary file, as cells share objects.
- **Snapshots are keys and values,** not Pebble's files or the differences that stores send each other. Export reads them with no database, a restore writes
  them through the log, and the format does not change with Pebble's. The price is a scan, and a whole state each six hours.
- **A manifest for each cut.** A reader could work the cut out from a listing, but could not then tell a lost last object from one that was never written.
- **Fencing is by name.** Each archive has a random id, and its objects lie beneath it. That needs no conditional write, which not every S3 server has.

## The restore

Installing states on the stores would be faster, but is a new way for a copy to come about, which the model and the simulator would have to learn. Writes through
the log are replicated, fenced and resumable as they stand, and fit any number of stores. The command reads the archive, so an error names its object to the operator.

Message ids are log marks, and a new cluster's log starts low. Raising its epochs and positions would touch the controller and the log's format. Instead a cell keeps
the archive's last mark as its origin, and adds that to every mark that the application sees.

## Measured

On one shared machine of 32 cores, with a load average of 60 to 130.

| What | Result |
|---|---|
| 20 clusters, each restored from the last, with 256 callers making transfers, and killed up to 7 s after a site's cut. Archives by turns in a folder and in SeaweedFS | All sound, with 113 to 355 transfers in flight. The oldest lost write was 0.8 to 2.0 s old |
| 40 million accounts with one entry each, five stores | First cut after 73 s, 3.9 GB. Restored in 100 s, and sound. Accounts exported in 10 s and entries in 22 s, on four cores |
| CPU at 20,000 requests/s on ten stores, 8 runs of 10 s each way | Stores +7.8% (median +5.0%); all processes +4.0%. A profile gives the backup's own code 3.1% of a store, a third of it for reading the log back |
| p99 at 8,000 requests/s on five stores, 8 runs of 6 s each way, the archive in memory | Reads 95 to 97 ms either way; writes 189 ms off, 189 to 191 on. In the runs of the row above, short of CPU and with the archive on the stores' disk, reads were 116 to 303 ms off and 226 to 309 on |
| The feed, at that rate | 1.2 s behind, and 1.8 s at most |
| SeaweedFS frozen for ten minutes, at 3,000 requests/s | None of 1.9 million failed. Stores stayed at 210 to 250 MB, and reached 310 MB as they caught up, which took 7 s |

The length of a failover with the backup on was not measured, and nothing was run on one-core machines.

A restore outruns the trimming of the log: each store's reached 3.4 GiB against its limit of 1, and was back within a minute. With 60 million entries the five stores
did not fit the disk that was free, and that run was stopped.

## What was wrong at first

- A mark can stand for several cuts. The feed looked for a later one, found none, and sent the whole cell again.
- After all members restarted, a new archive's cuts began at 1 while the cells stood at thousands, and so marked none.
- `status` called a half-restored cluster serving, since the controller takes no part in a restore. Homes now report it.
