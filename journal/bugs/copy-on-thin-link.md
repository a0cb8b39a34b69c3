# Copies swamped a thin link

**Found** by an independent tester who recorded clients' requests under faults. One move of 3.6 MB over 1.5 Mbit/s had not ended after 207 s and 37 MB. A repair over links of 4 Mbit/s
with deep queues brought 1,602 `link_cut` failovers among healthy stores in 150 s, and 108 failed writes.

**Cause.** Two things. A fetch asked for its whole window again after 500 ms without a new chunk, and the source answered though the first answer was still in its queue. And nothing
bounded the bytes on a link but the number of fetches, up to 32 MiB from one source. Beats have a connection of their own, but wait in the same queue.

| Option | Why not, or why |
|---|---|
| The fetch backs off, from measured round trips | Not built. It would end the repeats and leave the queue. The fetch also cannot tell the link's delay from the source's disk or pace |
| A window of whole chunks at the fetch | Not built. One chunk holds 1.5 Mbit/s for 700 ms, longer than a link may be silent. Nor does a fetch know a chunk's size before it comes |
| A time-out at the source, with back-off | Not needed. A connection keeps its order, so the acknowledgement of an empty probe proves what was lost. Nothing is sent again on a guess |
| **The source sends acknowledged pieces of 8 KiB or more, within one LEDBAT window for each store** | Kept |

The window aims at a queue of 100 ms, and starts at 32 KiB after any pause. Every 30 s by the clock it fell to one piece (see [below](#jitter-loss-and-a-longer-route-passed-for-a-queue) for today's rule), so that paths measure the empty link together.
I first let it fall only to 32 KiB. At 1.5 Mbit/s that leaves a queue, which then passed for the link's own delay: the longest wait crept to 262 ms.

| On real processes | Before | After |
|---|---|---|
| The move, of which the link needs about 32 s | not done in 207 s | fetched in 34 s |
| The repair | 61 of 153 copies in 150 s, 1,602 failovers | all in 100 s, no failover, no failed write |

**Cost.** A copy starts slowly. On the tests' clock, with a round trip of 90 ms and no limit on the link:

| Cells | Before | After |
|---|---|---|
| 32 of 16 KiB | 0.15 s | 0.55 s |
| 50 of 200 KiB | 3.8 s | 3.25 s |
| 50 of 1.2 MiB | 5.25 s | 5.45 s |
| 1 of 3 MiB | 1.1 s | 1.15 s |
| 4 of 30 MiB | 5.05 s | 5.25 s |

Three tests demanded half a MiB or more in the first round trips. No sender can do that safely on a link that it has not measured, so they now begin with a link that is known to be wide, and keep their limits.
`SnapshotQuery` and `SnapshotPart` gain fields, and `SnapshotAck` is new. If either store is of ee73f9b, chunks go whole and with no window, as before.

**Limits.** Each pair of stores has its own window, so a link that many pairs share carries a first window, and then at least a piece, for each.

**Elsewhere.** The log to a standby or spare is sent again only when the follower rejects an `Append`, and Raft's snapshot only when a later probe is rejected. A starting member doubles its wait for a log.
An outbox batch is repeated after 1 to 2.5 s, but with one group only. None of these piles up repeats.

**Tests:** `TestCopiesOverAThinLinkGoOnceAndKeepItsQueueShort`, `TestCopyYieldsWhenItsLinkGrowsThinAndRecoversAfter` (the queue reached 265 s before), `TestSmallCellsTakeAFewRoundTripsOnALinkThatIsNotKnown`,
`TestChunksGoWholeUnlessPiecesAreAskedFor`.

## Jitter, loss and a longer route passed for a queue

**Found** by an independent tester of the fix above: on a link with no limit, copies were four to over ten times slower than in ee73f9b.

**Cause.** Any round trip of 100 ms over the least shrank the window, and the least was kept for 30 to 60 s. A connection keeps its order, so one late or lost packet delays all that follow it, and
the more is sent, the more of the trips are long.

I compared options on a model of the lab's links. Each copy is of 12 MiB with a round trip of 90 ms. The queue is the 99th percentile of one copy at 1.5 Mbit/s.

| Option | Jitter of 200 ms | Of 400 ms | 2% loss | Trip rises to 225 ms | Queue |
|---|---|---|---|---|---|
| No window | 2.8 s | 4.4 s | 4.4 s | 2.7 s | 5.6 s |
| As it was | 38 s | 363 s | 15 s | 45 s | 172 ms |
| RFC 6817's filter, the least of 4 trips | 5.9 s | 204 s | 9.5 s | 45 s | 259 ms |
| The least of 8 | 5.0 s | 56 s | 7.6 s | 45 s | 303 ms |
| Allow for any fall between two trips | 4.4 s | 16 s | 6.1 s | 45 s | 285 ms |
| Only measure every 5 s | 59 s | 326 s | 16 s | 8.1 s | 215 ms |
| **All three of the changes below** | 5.2 s | 15 s | 6.2 s | 8.6 s | 128 ms |

A filter sees a real queue late, and under heavy jitter every trip is long. A floor on the window was not built: one that helps is seconds of queue on a thin link. Nor was a floor from the rate at which a burst arrives,
since TLS records and proxies deliver a burst whole over any link.

**Fix.**

- Pieces that left apart and are acknowledged together were held by something other than a queue. Twice that hold, up to 300 ms, is not counted as one.
- Paths measure the empty link every 5 s. They fall to a quarter of what it holds, since starting from one piece so often costs a long link too much. At a half, eight paths whose clocks disagree kept a queue of 219 ms, against 163.
- A window grows only to the whole pieces that the acknowledged piece's own flight shows to fit. Without that it overshot after each measure, and an existing test's queue reached 255 ms.

With fractions of a piece allowed, another test failed now and then: after a short pause a whole window left at once, and queued for 263 ms. Three ways of shrinking an unused window each left some such runs, or slowed a copy under jitter.
A small piece at the end of a flood also passed for jitter, so trips that are longer than jitter can explain are ignored.

| On real processes, 13 MB unless stated | ee73f9b | Before | After |
|---|---|---|---|
| A sound link | 3.1 to 3.4 s | 3.6 to 7.3 s | 3.9 s |
| Jitter of 200 ms | 5.0 s | 8.6 s | 7.2 s |
| Jitter of 400 ms | 7.5 s | not done in 70 s | 13 s |
| 2% loss | 6.3 s | 47 s | 9.7 s |
| The delay has just risen 2.5 times | 4.5 s | 44 s | 10 s |
| 3.9 MB at 1.5 Mbit/s | | 25.5 s | 26.4 s |
| Copies in 90 s of a repair at 4 Mbit/s | | 125 | 120, no failover |
| The same with 2% loss and 50 ms of jitter | | 27 | 86, no failover |

These are single runs, on two cores of a shared machine.

**Cost.** Measuring takes about 4% of a thin link. On one that is thin and also has much loss or jitter, the queue can reach 600 ms, where it stayed under 200. Over a bad link a copy still takes up to about twice as long as with no window,
and a longer route costs it up to 10 s, once.

**Tests:** `TestDelayThatIsNoQueueSlowsACopyLittle`, `TestAWindowOpensOnAnEmptyLinkWhoseDelayVaries`, `TestJitterHidesNoLongQueue`.

## The log that a spare had missed

A spare that caught up by log had no such window. Each cell was held only to the pace, and to 4 MiB in flight, and a store that returns is the spare of many. An independent tester raised this from reading the code.

It shows on real processes. A store missed an import of two million accounts, and came back behind a thin link. No request failed in any run.

| Link | As it is | With the window that was tried |
|---|---|---|
| 4 Mbit/s | caught up in 21 s, on three cores; `store_remote` for over 20 s, and two `link_cut` failovers | 69 s, on two cores; neither |
| 2 Mbit/s | 41 s; `store_remote` for over 40 s, which held back the failback | not done in 69 s; neither |
| No limit | 22 s | 42 s |

With nothing missed at 2 Mbit/s, or with a fifth of that import or 30 s of 5,000 requests/s at 4 Mbit/s, there was no such finding or failover.

**Tried.** All of a worker's homes shared one of these windows for the old log to each store, and the one that had waited longest went first. What a cell's own writes earn went regardless, so that a spare still outran its cell.
In the test below the queue fell from over 20 s to under 0.5 s. But on real processes the spare took twice as long even with no limit, and meanwhile its cells have only two whole copies. I did not find out why: an entry's debt
of up to 20 s may add to its wait for room. That is worse than the bug, so it was not kept. Entries also go whole, so one of an import still holds a thin link for long. A full cure would send them in pieces, which changes the wire.

**Fix.** Entries that are over half a second old go in **parcels**. The store encodes each `Append` and sends it as it would a snapshot's chunks: in pieces, on the same path, under the same pace. That deleted the share of the pace
for each cell, and its debts. A likely cause of the slow first try went with them: the pace grew only while it was asked, and fell to its floor after 2 s in which no cell had room to ask.

| Question | Choice, and what else was weighed |
|---|---|
| Probes would overtake a parcel, and be rejected | The sender's position moves only with the spare's answers, so a probe always meets the log. Queueing probes behind parcels would make the spare look silent, and its path late |
| How a loss is found | The spare still lacks the parcel when it answers a probe sent 1.5 s after the last piece was settled. A plain time-out would repeat parcels on a thin link, as snapshots once did |
| The spare has a dozen senders, and asks none of them | Its acknowledgements say that it is busy, and each then sends 256 KiB/s. Shrinking the window instead would also starve an urgent snapshot |
| A hot cell writes faster than the pace | Twice what it has written since the last parcel skips the pace, though not the window |

**Tests:** `TestReturningSpareKeepsAThinLinksQueueShort`, `TestReturningSpareIsFedSlowlyWhileEitherStoreIsBusy`, `TestReturningSpareOutrunsItsCellAtTheLowestPace`, `TestALostParcelIsSentAgain`.
