# Drills on real processes

## The problem

The simulator runs the cores but not their drivers, disks or sockets. And the checker alone passes a cluster that is safe because
it does nothing, or that fails over for no reason. So each drill had to say what must happen, as well as what must not.

## Choices

**Who says that a cell may wait.** The checker times an outage from one fault, which means little once faults overlap. Taking the
controller's word that a cell is stuck would excuse the very bug that we look for. So a drill keeps its own list of what it has
broken, and writes to an account in each cell from each surviving site. A cell is excused only if status explains it *and* the
list leaves it no sound member. Whether a copy is complete still comes from the store's report. This was reasoned, not compared.

**Schedules are Go functions**, not lists of steps, because most need an answer from the cluster: who leads, or which site has
the most cells. A step that fails ends its goroutine, as in a Go test, so a schedule has no error handling.

**Disk faults from outside.** `strace` can hold or fail only the syncs of a process that otherwise runs, which is the fault that
heartbeats miss. `fsfreeze` was not tried: it needs root and a loop device, and a killed drill would leave processes that nothing
can end. A file-size limit gives a failed write with no privilege. Only a real small file system makes `statfs` say "full".

**A process for each parallel drill.** Five loads in one process ran out of its 20,000 files. Five labs on ten cores were too many
in any case: writes took 7 to 16 s to resume, against about 1 to 4 s with four.

**No proxy for the rolling restart.** The first version put `httputil.ReverseProxy` before the gateways. On shared cores it fell
behind, grew past 570 MiB and ran out of files. The load now does the steering itself.

## What the drills found in the product

No promise was broken.

- `damaged-blocks` flips a byte in all 154 tables of a store. Reads and the scrubber had found about a third of them after a
  minute, and `cellgate verify` named the rest. But the store kept those copies, and counted them as ready to be homes, until
  the scrubber came round at one table every 4 s. Now damage met by verify sets the copy aside too. The next verify, 5 s later,
  was sound.
- While cells move back after a fault, a few are always `open`. So "every cell is serving" is false for 30 to 45 s although
  nothing is wrong, and `status --check` fails meanwhile. This was left as it is.
- With seeded stores on a disk that many jobs shared, writes took up to 17 s to resume after stores restarted. On `tmpfs` the same
  drill took at most 4.5 s. A store opens a Pebble database for each copy before it beats, which is the likely cause. It was not
  profiled.

## Failures that were the drills' own

| Drill | Failure | Cause, and the change |
|---|---|---|
| `empty-disk`, `damaged-log`, `damaged-blocks`, `hold` | "Writes took 31 to 49 s to resume" | The last demand was timed from a fault that had been dealt with before a long wait. The clock now restarts once writes have been shown, or after a wait for planned moves. |
| `no-quorum` | A site that was cut off answered a read | It was sent at once, within the lease, so the answer was right. Writes are now tried first, and reads after them. |
| `rolling-restart` | One failed request in 91,737 | The load reused an idle connection to a gateway that had restarted between two readiness checks. It now drops those of a gateway that is not ready. |
| `add-and-drain` | The new store was unknown | The drill skipped the manual's step of waiting until status shows it. |
| `site-cut-long` | 344 dials timed out | Six labs shared ten cores, and the record shows the load itself 2.4 s behind its schedule, just as the drill opened 768 connections. Those are now opened beforehand. |

One run of `random` with the race detector on, beside other labs, **failed** the 30 s bound with `overloaded` answers, after 47
faults. Its stores had waited for a core ten times as long as they had run. Its record passed the checker, and no race was
reported. It was not repeated.

## A drill can fail

`TestADrillFailsIfWritesAreLost` takes every store and member back to a backup, which is beyond the promises, and expects
`write_kept` to break. No fault was planted in the product to test the demands that writes resume and that nothing moves.
