# A store's costs, at full size

**Problem.** [At full size](where-the-time-goes.md) a transfer took the stores 199 µs, and a request of the mix 49. Events, the quarantine, fair shares and reads at the standby had then added to both.
The aims were half of b12e7723's stores' CPU for a transfer, two thirds of its total for the mix, and a fifth of a core for an idle lab. **All three are missed.**

## Results

A quiet machine of 32 AMD EPYC vCPUs ran four labs at once, on eight cores each: two builds, each with transfers and with the mix. The first two columns ran together, in turn with the last two, three times.
Each `cellgate bench --http2 --cut none` had five stores, two million users, 22 s of warm-up and 15 s measured. That is too short for compactions, and perhaps for any miss. All passed the check, with no failure.

| | b12e7723 | Without these changes | With them | And [a profile](#what-was-not-kept) |
|---|---|---|---|---|
| 25,000 transfers/s: the stores' µs | 158, 137, 138 | 175, 151, 156 | **154, 155, 149** | 151, 152, 147 |
| Writes' median above the floor, ms | 31, 21, 21 | 35, 22, 22 | 26, 24, 21 | 26, 24, 21 |
| The mix at 60,000/s: all servers' µs | 71, 66, 68 | 81, 74, 78 | **76, 76, 72** | 73, 72, 70 |
| Reads' p99 above the floor, ms | 27, 16, 16 | 33, 19, 20 | 23, 21, 18 | 19, 18, 15 |

So **both still cost about 12% more than in b12e7723**, by the medians, and these runs show no gain beyond their noise. The changes are aimed at stores that miss, seal and compact, and were not run at full size.

## The roofline, again

A transfer makes three entries with 12 changes, of which four are the index of events. Each change is made on three copies, and eight rows reach a table or a segment on each.
We take a miss in memory as 30 ns among many, and a row as 200 ns to sort and as much to write.

| For one transfer, by arithmetic | µs |
|---|---|
| The wallet, [warm](store-costs.md) | 3 |
| 36 changes: a hash or two, and three lines fetched | 6 |
| Nine reads, at the home and again at the standby | 2 |
| 24 rows sorted, written and read back | 10 |
| Three hot rows on each copy, compacted twice | 4 |
| Ten messages, and 4 kB through sockets and logs | 8 |

So with its checks and formats this design's floor is about 33 µs, and not 15. Half of b12e7723's cost is twice that or more, so physics does not forbid it.

## Method

`internal/tools/capacity` had never been taught to found its cluster, and served nothing. It now does, and takes `-transfers`.
With `-all -store-flags "--memory-mib 384 --log-mib 64"` its stores flush within seconds. Their buffers and tables are small, though, so sealing was 3% there and 19% at full size. It was timed apart, on a full buffer.

Two builds ran at once on three shared cores. Two that ran the same code differed by 0.5%. Three builds filled the cores, and [then show equal costs](store-costs-second-pass.md#what-was-kept): that spoilt one comparison again.

At 5,000 transfers a second b12e7723 took 181 µs, 51de8791 182, and 3b2e0d8e **217**. By the difference of their profiles, about half of that rise is the index of events, which takes the changes from 8 to 12.
A third was dry runs, which only the new build made. We guess that its longer log had brought a flush, and so a miss, into the run. The quarantine's note and the counting of shares did not show.

## What was kept

| Change | Its own gain |
|---|---|
| [A write is tried once](#one-run-for-a-write), and undone if it misses | 6.3% and 5.9% at 4,000 transfers/s, in builds that always expect a miss. Nothing on a store that has not missed |
| A buffer is sorted page by page, and by 12 bits of up to three bytes at a time | `BenchmarkSortAFullBuffer`, with names like `user-123`: 283 and 257 ns a row became 191 and 201. With long prefixes, 340 and 318 became 255 and 264. That is about 2% at full size |
| Pebble's tables are written 64 KiB at a time, and not 4 | The kernel takes 0.10 s for 256 MiB, against 0.21. That is 1.4% at full size, by arithmetic. `BenchmarkWrite/hot` writes too few of them to show it |
| A message's coder is on the stack again: the shares in a reply had moved it to the heap, and a test now guards that. An acknowledgement that waits for company causes no flush | 0.3% together, which is within the noise |
| A pending change has its key's first bytes, so a page at the standby fetches few keys | Not timed. That search was 2% of the mix at full size |
| The outbox's debts are resident | Not timed. Their reads were 8% at full size, but 08273480 spilled messages that are now [kept in memory](hot-accounts.md). This is for real backlogs |

### One run for a write

After any read of a row has missed, every write was rehearsed for a minute, to find its rows. A filter wrongly passes one new key in 450, so on a large store that minute never ends, and nearly every rehearsal is in vain.

| Option | Why not |
|---|---|
| Preload only the guessed keys, and rehearse after a write has waited | One replay of an old key a minute turns the rehearsals on again |
| The wallet skips the rehearsal of a plain payment | It would state the wallet's rules twice. For a credit that is eight conditions |
| Open the machine again after a miss, as for cold history | That scans the outbox, once in a few hundred writes |

A rehearsal could already be undone, so the real call now is, through `cellgate.Undoer`. The entry goes back to a savepoint, since other batches may share it. A miss costs what it did, and a hit one run.
A machine that embeds the wallet's may have memory that the wallet cannot undo. So the interface asks whether the machine is the receiver itself, and any other keeps its dry runs.

The simulator runs both ways. Its first three failures were its own: it took a write for appended once the wallet had returned no error, but a miss under a `Put` is not told to the machine.
The test of failing batches had also never made a dry run, since its machine had two methods of one name, and so neither.

## What was not kept

| Tried | Gain | Why not |
|---|---|---|
| Profile-guided optimization, from profiles of a lab and of the storage's benchmark | 1 to 2% for transfers and 3 to 5% for the mix, above. Once 8%, on shared Xeon cores | As `default.pgo` it compiles every dependency again, which took six minutes of CPU, also for the tests. For releases alone, what ships would not be what was tested |
| Prefetching the ends of `Copy` and `home`, which have outgrown the 1 KiB that is fetched, with the pending changes' buckets and the digests | 0.8% | That is about the noise |

## What stands in the way

The profile is flat. In our code no line has 1% of the samples but for the prefetches and the locks. At 8,000 transfers a second:

| Share of the stores' CPU | % |
|---|---|
| The home's three visits: debit, credit and settlement | 15 |
| Applying, on three copies | 11 |
| Sockets, TLS and decoding | 15 |
| The log, with its sync | 8 |
| The standby's check | 5 |
| Prefetching | 5 |
| Allocation, which is also within the others | 5 |

Only fewer changes and fewer visits can halve that. None of these was built:

| Idea | At most, by our estimate | The obstacle |
|---|---|---|
| Save the head of the events' index once in 64 entries | 3% | Every reader must then search for the head |
| No row for an outbox's message, and so no settlement in the log | 15% at full size | [Recovery](streaming-transfers.md#not-built) |
| Drop a message's tombstone if its row never left the buffer | 2% | A copy that catches up from the middle of that buffer needs it |
| One stream of messages for each pair of stores | 3% | They share packets and entries already. The cursors are for each pair of cells, since cells move |
| Compact half as often | 2% | Reads of a state that is not resident would search twice the tables |

An idle lab took 0.47 cores: 0.21 in stores, 0.14 in members, 0.10 in the lab's proxies and 0.01 in gateways. No function has over 6% of that.
It is waking up, for the beats by which [a site's silence](detection.md) is known in 150 ms, and for pulses. Members and proxies alone are over the aim, so it would take slower beats, and so a longer outage.
