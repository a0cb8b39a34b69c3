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

## Details of archives and exports

- When an archive is [moved](../docs/backup.md#back-up), each feed stops before the last sync, so that the copy has its last cut.
- The location that `backup start` names must be empty, or hold this cluster's last archive or the one just before or after it, which is then continued. If a failed `start` leaves an object `claim-ID`, remove that.
- Listings may be short or in any order. For an archive that only an earlier release has written, they must show the newest objects.
- An S3 URL's options default to the command's `AWS_ENDPOINT_URL` and `AWS_REGION`, and then to Amazon's `us-east-1`. For Amazon's public endpoints, calls go to `BUCKET.s3.dualstack.REGION.amazonaws.com`.
- The backup's age is usually about ten times what a call takes. A throttled call (503 `SlowDown`, or 429) backs off for up to a minute.
- If one store cannot use the archive, its cells' standbys upload for it after 3 s. A keeper that cannot is replaced after about 8 s, or 70 if only some calls hang, and a silent one after 1 s.
- The archive has its own copy of cold history, so cuts go on while those places are down. A snapshot that must copy from them waits. Of a volume that every place has lost, a new backup keeps only the keys until it is put back. Its rows then fail in a restored cluster too, and so do `--whole` and their table's export.
- After a `cellgate recover` that gives up writes, the earlier cuts keep what was undone.
- A cut overwrites no object. Two small ones are rewritten up to 144 times a day. If the server caps their versions, cuts go on and `status` has `backup_unexpired`.
- The file of `archive_key` has a key on each line, as `openssl rand -hex 32` prints one. The last line encrypts, and all decrypt.
- A node that lacks that file writes nothing to the archive, and `status` names it.
- The export `totals` has a row for each `currency`: `balances`, the part of those that is `held`, what is `in_transit` or in doubt, and the `total`, which is all that was paid in or bought, and not paid out or sold. A sum past 2^63 is given as text.
- In an export, `currency` is empty for the default one, which `totals` names if it can. Beside the entries, `activity` has a row for each status that a hold or an account is given, with a `kind` such as `hold_open` or `account_frozen`, a `hold_adjusted`, a `policy_set`, a `transfer_resent` for each repeat of a transfer in doubt, and for a payment in the mode `all` a `payment_pending` and any `payment_failed`, with its total as `hold_amount`. Those rows have a `version`, `amount` and `balance` of 0, come in any order, and are known by account, kind, tenant and key. The end of a hold and a resending have no `caller`. `status_change` numbers the changes of status, or of policy.
- An export gives an account's entries in order of version, which takes room in `TMPDIR` for the history of up to 16 cells. A `transfer_out` with no `transfer_in` or `transfer_return` was in flight at the cut.
