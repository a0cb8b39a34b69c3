# Reads at any member of the commit set

**Modelled, and not built.** [The model](../spec/README.md#not-built-reads-at-any-member) has 19 rules, each with a mutant.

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

## What I guessed wrong

- **That a sublease needs a second margin for drift.** I had the home pass on nine tenths of what it had left. The mutant without that margin broke nothing: the standby's clock is bounded by the other standby's directly, so the home can pass on all that it may use itself. The rule went.
- **That an entry which a standby has refused or not yet checked must count.** It cannot have been committed, as every member must acknowledge it, so the model needs no such rule. A refusal matters for another reason: it says that one of the two states is wrong, and a suspect copy must not read.
- **That ending a lease at its holder's seal was only tidy.** Its mutant passed while every promotion waited all leases out. It fails once a seal counts as giving the lease back, so the two rules stand together.

The model also confirms one trap that the design did not list. In joint service a next standby sees its marker committed, though its plan is not promoted. If its home granted it a lease, a later plan would take its log source from the old pair, and wait for nobody who knew of that lease (`grant-when-open`). It takes two plans to show.

## What the model leaves out

- **Wrong rows.** A home asks its standby before it trusts a row that is not loaded, or an absent key of an append-only table. A standby must pass those reads on.
- **Timers.** A standby does not know the cell's age, so a read that could depend on a timer that is due needs the home.
- **Scans.** There is one row. A scan must count its whole range as looked for.
- **Leaps and forces.** Each already waits for a sealed member's promise, which now covers the other direction too.
- A log source that is not the next home, and more than two plans. The searches have 781,546 states with clocks, and 2.5 million without.
