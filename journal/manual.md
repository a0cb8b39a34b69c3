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

## The third shortening

The second had met the aim only if a table's bars are not counted. By `wc -w`, which is how the first 32,000 were counted, the manual had grown to 28,206. It now has about 25,600.
Of that gain, about 1,750 are words, and about 850 are marks: tables of a name and a sentence became lists. Tables of three columns stayed.

| What went | Where it is |
|---|---|
| The meaning of each metric | Its `# HELP` line, which had the same words. The names stay, with the notes that no such line has |
| The list of drills; the tables of `lab` and `trial` commands; splitting a check by hand | `drill --list` and `--help`. A test now fails if the guarantees name a drill that does not exist |
| The glossary's second definition of the architecture's words | The architecture |
| The fix for each refused row of an import | The message that refuses it |
| Limits that two pages gave, such as how late a hold and a timer can be | One of them, with a link |

## The tour, tried by a newcomer

A model that had read nothing else of the project followed a transfer with only the tour. Every function was in the file that it named, and the order was right. It lost the thread at five calls that the tour left out:

| Step | Where it got lost | The tour now names |
|---|---|---|
| 1 to 2 | `conn.Ready` never calls `accept`: the request is read in a function that is passed as a value | `conn.serve`, `conn.take` |
| 2 to 3 | Nothing said who gathers a request. The way there leads through `stale.go`, which the tour listed only as an exception | `exchange.submit` |
| 6 to 7 | `Copy` became `home` without a word, and `home` has `Copy`'s methods | `Copy.deliver`, and roles |
| 9, 12 | `Group.Flush` does not call `sender.send`, and `home.acked` syncs nothing. Three runs of `home.flush` do all that | each run, and `log.pass` |
| 14 | `onReply` answers through an interface, and rendering waits for the end of the step | `ending.deliver` |

Step 7 also gave `Machine.pay` the work of `Machine.send`. The test of the tour checks that functions exist, and cannot check that one leads to the next.

## Files as people save them

Each kind of file that users write was saved again in other ways, such as with other line ends, encodings, separators and spellings of numbers: 64 forms of an import, 27 of the sites, 31 of `cluster.yaml`, 51 of a plan, 11 of the hosts, 10 of a token and 28 of S3 keys.
None was misread, and none crashed a command. Each refusal named its line or its cause, but for a hosts file or a file of keys whose lines end in a lone carriage return, and a key's name in capitals. Those get a general message, and were left.

## Remedies that can be pasted

The controller words the advice, and cannot know how an operator names the cluster, or what an application's program is called. The page added `--config`; the commands added nothing.
They now complete each quoted command as they print it, with the flag that they were given, if the advised command takes it. Adding the flag at each of some 30 messages would have missed the next one. JSON, exports and `cell lost` are left as they are.

## One word for one thing

| Word | Keeps this meaning | The other is now |
|---|---|---|
| cut | a backup's consistent state | a *partition* of the network |
| floor | the network's least latency | the *marker* |
| history | the append-only rows | a *founding* of the controller |
| patience | how long anyone waits before giving up | the same: a caller's and a detector's are one idea |

"Restore point" was the first choice for a backup's cut. But JSON fields, the archive's paths and the commands' output all say `cut`, so the manual would have had a second word for it.
`lab cut`, `link_cut` and `below_floor` stay, as programs use them. The code's identifiers were not renamed, and the glossary gives those that differ.

## The fourth shortening

With version 2's features the manual had grown to 41,400 words by `wc -w docs/*.md`, and the aim was 30,000. Readers also found it too dense: each fix had added its condition to the page, in as few words as possible, until the usual path was hard to find.

| Option | Outcome |
|---|---|
| Delete sentences, and keep each page's form | Done three times above. The pages stayed lists of conditions, and grew back |
| **Write each page again: the usual path as steps, then the limits and warnings, in full sentences** | Chosen |

Without the results and the known issues, the pages went from 37,061 words to about 23,800.

| Page | Before | After |
|---|---|---|
| Backup | 3,430 | 1,750 |
| Runbook | 2,898 | 1,920 |
| Operations | 2,871 | 1,510 |
| Guarantees | 2,604 | 1,920 |
| API | 2,463 | 1,460 |
| Configuration | 2,270 | 1,350 |
| Payments | 2,181 | 1,510 |
| Formats, which now has the wire | 1,718 | 840 |
| Overload, which now has congestion | 1,188 | 670 |

Not all of that was deleted. About 8,000 words of thresholds and rare cases moved, mostly unchanged, to a last section of the entry on each decision. A comparison of words found some 40 sentences that the journal already had, and there are probably more.

| What went | Where it is |
|---|---|
| Each request's fields, and each answer's headers | `openapi.yaml` |
| The list of findings, the remedies that `status` prints, and the reasons for refusing a force | The program's own output |
| The later columns of exports | The export's header, and `wallet/rows.go` |
| Details of archives, the steps inside `resend`, and when a restore is slow | [backup](backup.md), [resend](resend.md), [restore-first](restore-first.md) |
| The cases after most members restart, and rare cases of `apply` and `rollout` | [unproven-foundings](unproven-foundings.md), [roster](roster.md), [rollout](rollout.md) |
| Thresholds of detection, placement and shedding | [detection](detection.md), [placement](placement.md), [shedding](shedding.md) |
| The exact rules of HTTP, and of an import's file | [strict-requests](strict-requests.md), [http2](http2.md), [wallet-import](wallet-import.md) |

The [glossary](../docs/glossary.md) gives one meaning each to floor, history, hold, stamp, cut and doubt, and the manual no longer says witness. A gateway now keeps requests *waiting*, the pause that an operator orders is an *operator hold*, and a request with no answer has an *unknown outcome*.

To keep the manual this size, add a condition to the message that reports it, and to a page only if a reader must act on it beforehand.
