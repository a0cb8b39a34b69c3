# The simulator on the real storage engine

**Problem.** The first release passed 24,000 seeds and every drill, and still lost acknowledged writes in four ways inside `storage`. The
simulator's disk was a map that was either right or gave an error. The drills ran the engine, but ended long before its first flush (384 MiB)
or trim (5 minutes). The engine's own tests crashed it at every write, with no protocol above it, no failed read and little damage.

## Design

| Question | Chosen | Instead of |
|---|---|---|
| Time | A `testing/synctest` bubble. The engine's tickers and ages run unchanged, on a clock that follows the simulated one in steps of 10 ms | A clock and a scheduler passed into the engine, which Pebble would not take. The price is that a seed repeats only roughly, so a failure prints its own trace |
| The judge | The old disk in memory stays as a model. Each read is compared, and each start is held to what had been synced | Only the protocol's checkers. The protocol survives one bad disk, so it hides most of what an engine forgets |
| Files | Pebble's `MemFS` and `errorfs`, with a crash taken inside any write, on whichever goroutine makes it | A file system of our own |
| Damage | One store a run, for the whole run | One at a time. A flipped bit can wait for any later start, so nobody knows when its turn has ended |
| What to damage | A kind of file at random, by its path without the numbers | A file at random, which is nearly always a log segment; or a list of kinds, which would miss the next one |

A crashed engine goes on running on the files as they were, while the next one gets the crash's image. So it can be closed in good order, and the
bubble fails a run that leaves a goroutine behind.

Keeping the model also kept the faults that already existed. An old or empty disk is written out as files through the engine's own interface.

## Results

The four known faults had been fixed by the time that this ran. It found one more, within 140 seeds: **a log that had lost its first segments
passed for a trimmed one.** The copy then looked like a tail that began above anything committed. When its partner had restarted too, it was
the later log, so the only witness, and no copy reached it: the cell stayed closed. The controller cannot tell that from a partner on an old
disk, so the log now records its oldest segment, and such a start counts as damage. The first release passes over the new frame.

It also showed that a failed open of a database left its compaction goroutine behind, which had just been found and fixed by other means.

After that 4,000 seeds passed (`-first 20000`), with 154,451 flushes, 263,944 trims, 7,097 crashes inside a write,
10,002 stops or failed starts, 3,657 spells of failed reads and 3,999 cases of damage.

| Planted fault | First seed that fails |
|---|---|
| The log is not synced; it is trimmed above the flush; a record is not carried over | 4, each |
| A failed read counts as damage | 10 |
| No sync of the folder before a manifest's marker | 256 |
| A manifest that ends early is believed | None of 600. Now 137, and one more in 500 |

The last row is the fault that began this work, and the first version missed it: a third of the runs never flushed, and most damage fell on
the log. Now every run trims within 3 s, damage may take all files of a kind, and one fault spoils files just after a start. The other rows are
from before that change. A race as narrow as the one in the log's roll-over is left to the unit tests and `-race`.

Not modelled: a file system in memory has no inodes, so a replaced file is seen only at the next start. A failed write to a manifest is a crash,
since Pebble ends the process there. Syncs take no time inside the engine. A process that is killed without a loss of power has its unsynced
writes made durable at once; `killed_test.go` in `storage` covers the difference.
