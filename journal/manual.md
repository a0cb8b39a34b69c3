# A shorter manual

## The problem

The docs had grown to 42,700 words. Figures of a dozen commits stood on ten pages, beside the aims that they had met or missed. The README claimed 260,000 requests/s
from runs of 6 s, and "a slow request instead of an error", which the large runs had not seen. A printed command failed as printed, and the release archive had dead links.
The test of links read the repository, never the archive, and only the examples in `--help` were parsed.

## What moved

Runs of old commits moved here whole: [one machine](results-one-machine.md), [many machines](results-many-machines.md), [overload](results-overload.md) and
[faults](results-faults.md), with [other systems' failures](known-failures.md). Tables that repeated `--help` or `drill --list` went. So did the second description of each wait.
[Formats](../docs/formats.md) stayed whole, since stored data must be readable from it.

## Testing the commands

| Option | Outcome |
|---|---|
| Run every block | Not built. Several need root, a bucket or five sites of machines, and the benchmarks take minutes |
| **Parse every command, and run the two that a newcomer pastes first** | Chosen. The parser is the program's own. The README's lab and the client's set-up run as printed |
| Build an archive and follow its links | Not built: it compiles the program again. The test of links reads the release's list of files instead |

`lab up --stores` was documented with `rebalance` to fill the new stores, which no longer does so. Only reading against the changelog found that: a command can parse and still be wrong advice.

## Two new procedures

**Replacing a site** was followed once, on 15 processes with loopback addresses and 5,000 accounts. Site c was killed and its folders deleted. After 75 s it got a new address, `init`,
and empty folders. `status --safe-to-restart` passed at the 28th try, a second apart, and `verify` found 768 sound copies. Keeping the stores' names needs no `store add` or `retire`.

**The size of disks** rests on one measurement: a store with 153 of 256 cells of 20 million seeded entries held [1,023 MiB](difference.md#measured), or 90 bytes an entry. The factor of two is
reasoned, not measured: 1.25 for a lost site, 1.25 for a copy's room, and the rest for compactions. The 6 GiB are the log's 1, the reserve's 2, and a restore's few.

## The second shortening

Without the results, the README and docs had grown back to 33,500 words, or 36,400 by `wc -w`, which counts each bar of a table. The first shortening had packed sentences tighter, which made them hard to read and left every rule in.
The aim was 26,000 with a tour of the code added, and 900 for the results.

| Option | Outcome |
|---|---|
| Pack the sentences further | Not tried: that was the complaint |
| Move whole pages, such as the plans' reference, out of `docs/` | Rejected. The count falls, and nobody has less to read |
| **Delete what neither a caller nor an operator can act on** | Chosen: about 24,900 words, or 27,100 by `wc -w` |

So the aim is met in words, and missed by 2,000 by `wc -w`. What is left is mostly the API, limits and steps.

Most of the saving came from formats, failover, architecture and backup. Their thresholds are named constants with comments, and the second copy had rotted: the formats gave 768 MiB for what had become a share of the memory.
That reverses the choice above to keep the formats whole. The layouts of the log, the wallet's keys and the frames already stood beside their code. Those of the small files, a state's own keys, snapshots and the archive moved to their packages' comments.
The cost is that a release archive, which has no source, no longer describes its bytes.

The [tour](../docs/tour.md) names files and does not link them, for the same reason. A test parses each step's files, and fails if a function that the step names is not declared there.

### One word for one thing

| Word | Keeps this meaning | The other is now |
|---|---|---|
| cut | a backup's consistent state | a *partition* of the network |
| floor | the network's least latency | the *marker* |
| history | the append-only rows | a *founding* of the controller |
| patience | how long anyone waits before giving up | the same: a caller's and a detector's are one idea |

"Restore point" was the first choice for a backup's cut. But JSON fields, the archive's paths and the commands' output all say `cut`, so the manual would have had a second word for it.
`lab cut`, `link_cut` and `below_floor` stay, as programs use them. The code's identifiers were not renamed, and the glossary gives those that differ.
