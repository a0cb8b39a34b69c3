# Reads at any member of the commit set

**Built for pairs, and for [three members](two-standbys.md#what-was-built).** [The model](../spec/README.md#reads-at-any-member) has 19 rules, each with a mutant.

## The problem

Four requests in five are reads, and four reads in five cross to another site: the median is 46 ms, of which 3 are Cellgate's. Every member has each write before it commits, so it knows which rows may be about to change, and could answer for all the others.
By the lab's round trips the mean read would fall from 44 ms to 25 with a pair, and to 14 with three members.

Two things can go wrong. A member may have been replaced without knowing it. And two members may show a write at different moments, so that a caller sees it and then does not.

## Who leases from whom

A failover waits for one member only, the log source. So whichever member that is, its promise must outlast every other member's reading.

| Design | Verdict |
|---|---|
| No lease: ask the home for its commit point, as Raft's ReadIndex does | A round trip to the home, which is what was to be saved. |
| A standby leases from its home alone | Sound for a pair. With three, the home and one standby that are cut off together keep that standby reading while the other is promoted (`sublet-capped`). |
| Each member leases from each other | Sound, and searched too. Two standbys then need messages of their own for each cell, where they now exchange none, and a cut between them ends their reads though writes go on. |
| **The home sublets: a standby's lease ends no later than the home's own from the other standby** | Chosen. Request and grant ride on the `Ack` and the `Append` that already flow. For a pair there is nothing to cap. |

The price of subletting is a longer lease for the home, which must cover both standbys' round trips: up to 300 ms for 210. A promotion is proposed about 300 ms after a loss, so by arithmetic the farthest cells would wait up to 80 ms more, with two standbys only.

**The standby asks, and the home answers.** A grant that came unasked could not be timed, as it may have been on its way for any time. Asking also keeps the outage as it is: a lost standby asks no more, so the home's promise runs out during detection.

**A planned move must not wait for these leases.** Today a home that is the log source has promised nothing. The leases could be handed back by a message, but the controller already has each copy's report. So it skips the wait if every member has reported its seal.
That must be every member, since the home's seal does not end its subleases, and the very process, since a new machine may report under an old name.

## What a standby may answer

It answers from its applied state if no entry above that changes a key which the query read or looked for. A write that a caller has seen was acknowledged by this standby, so it is either applied or among those entries.
In the other direction, the home tells of a commit only once it has applied it. So whatever one member shows, every other shows it too or passes the read on.

**It needs an application with no memory.** A follower has no `Machine`, since that follows the writes which it has run. A second function in `App` would have bypassed any program that wraps `Open`, and the wrapper for regions too.
So the standby calls the same `Open` on an empty state, and uses the result only if it has `QueryAtStandby`. Such a machine can remember nothing that goes stale, and its opening reads no disk.
The keys that are changing cost nothing to keep: the standby already holds them, to check the next entry.

## Where a gateway sends a read

Each gateway keeps a smoothed time of reads for each site. It picks the standby if that is at its own site, or 5 ms quicker than the home's. One in 128 of the distant ones goes home all the same, or a site that had once been slow would never be timed again.

A read that the standby passes on costs both trips, and would set p99. So a gateway sends home the reads of an account for 400 ms after its own write to it, and for 1 to 32 s after the standby has passed one on.
Having the standby wait for the commit instead would cost its round trip to the home and a pulse, which is no better. While either store sheds, reads go home, so that overload behaves as it was tuned to.

A store whose accounts do not fit in memory can vouch for none. It would first have read each from its disk, only to pass the read on, in just the state where the disk is the limit. It now refuses at the first row that it cannot prove, and gateways rest such a store for up to 32 s.

## What it gains

`cellgate bench` with the reference mix, on 32 AMD EPYC vCPUs, alternately with b12e7723 and three times each. Every run passed the check, and no request failed at a surviving site. The new program also has this release's other changes.

| | Reads, median: old; new | Reads, p99 | Writes, median | Outage, s | Server CPU a request, µs |
|---|---|---|---|---|---|
| 500/s | 43.0 to 43.5; **31.6 to 31.9** | 93.9; 82.5 to 83.3 | 104 to 105 for both | | 1,964, 1,672, 1,835; 2,082, 1,684, 1,808 |
| 20,000/s, HTTP/2 | 51.0 to 51.5; **38.2 to 38.6** | 101.7; 92.0 | 117 for both | 0.52, 0.48, 0.51; 0.52, 0.53, 0.52 | 170, 155, 158; 173, 157, 168 |
| 150,000/s, HTTP/2 | 50.5 to 51.5; **38.6 to 39.0** | 100.7 to 101.7; 96.8 to 97.7 | 117 to 118 for both | 0.50, 0.54, 0.50; 0.49, 0.56, 0.53 | 61, 50, 57; 53, 52, 57 |

The network's floor for the median is 30 ms. What is above it under load is the stores' rounds, as before. The outage is about 0.02 s longer, which fits the home's new promise. CPU is 1 to 6% higher in most pairs, within the runs' own spread.

An independent tester found two cases in which p99 is worse, each in one run. On 40 accounts that every site read just after each write, it was 94 to 144 ms against 65 to 95 over 12 s, since each gateway must have a read passed on before it rests an account.
With 3 million accounts beyond memory it was 112 to 173 ms against 64 to 97 for the first 5 s, and then equal. The same tester checked 500,000 reads through cuts, freezes, old disks, a force and a restore, and found none stale.

Not measured: the mean, the bytes between sites, and what the memory of busy accounts gains by itself. With thousands of gateways each sees little of any account, so more reads will be passed on than with the ten here.

## What I guessed wrong

- **That a sublease needs a second margin for drift.** I had the home pass on nine tenths of what it had left. The mutant without that margin broke nothing: the standby's clock is bounded by the other standby's directly, so the home can pass on all that it may use itself. The rule went.
- **That an entry which a standby has refused or not yet checked must count.** It cannot have been committed, as every member must acknowledge it, so the model needs no such rule. A refusal matters for another reason: it says that one of the two states is wrong, and a suspect copy must not read.
- **That ending a lease at its holder's seal was only tidy.** Its mutant passed while every promotion waited all leases out. It fails once a seal counts as giving the lease back, so the two rules stand together.
- **That a drill could read at leisure.** Its first form wrote to every cell and then read at the cut-off site, whose gateway by then refused everything. It would have passed with no lease at all. Each read now follows its own cell's write at once, and with `standby-lease` removed it shows a stale balance in half a second.

The model also confirms one trap that the design did not list. In joint service a next standby sees its marker committed, though its plan is not promoted. If its home granted it a lease, a later plan would take its log source from the old pair, and wait for nobody who knew of that lease (`grant-when-open`). It takes two plans to show.

## What the model leaves out

- **Wrong rows.** A home asks its standby before it trusts a row that is not loaded, or an absent key of an append-only table. A standby must pass those reads on.
- **Timers.** A standby does not know the cell's age, so a read that could depend on a timer that is due needs the home.
- **Scans.** There is one row. A scan must count its whole range as looked for.
- **Leaps and forces.** Each already waits for a sealed member's promise, which now covers the other direction too.
- A log source that is not the next home, and more than two plans. The searches have 781,546 states with clocks, and 2.5 million without.

## The lengths of leases

- The home's lease lasts a round trip and 120 ms, or up to 1.2 s between full stores, and the standby's at most 400 ms. Each uses only nine tenths of that time, in case their clocks run at different rates.
