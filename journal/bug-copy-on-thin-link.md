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

The window aims at a queue of 100 ms, and starts at 32 KiB after any pause. Every 30 s by the clock it falls to one piece, so that paths measure the empty link together.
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

**Limits.** Each pair of stores has its own window, so a link that many pairs share carries a first window, and then at least a piece, for each. A route that grows longer is taken for a queue for up to a minute.

**Elsewhere.** The log to a standby or spare is sent again only when the follower rejects an `Append`, and Raft's snapshot only when a later probe is rejected. A starting member doubles its wait for a log.
An outbox batch is repeated after 1 to 2.5 s, but with one group only. None of these piles up repeats.

**Tests:** `TestCopiesOverAThinLinkGoOnceAndKeepItsQueueShort`, `TestCopyYieldsWhenItsLinkGrowsThinAndRecoversAfter` (the queue reached 265 s before), `TestSmallCellsTakeAFewRoundTripsOnALinkThatIsNotKnown`,
`TestChunksGoWholeUnlessPiecesAreAskedFor`.

## Still open

An independent tester of this fix found copies far slower on a link with no limit. One of 12 MB took 4 s on 516a679. It took 35 s with 200 ms of jitter, and had under 2.5 MB after 40 s once the delay had risen 2.5 times.
A refill at 2% loss was four times slower, though the lab's loss favours the earlier code.

Any one round trip of 100 ms over the least shrinks the window. RFC 6817's filter on the present delay is the thing to try, and no fix has been tried. The window was kept, since without it a move on a thin link never ended, and sound stores were failed over.
`TestAWindowOpensOnAnEmptyLinkWhoseDelayVaries` is expected to fail.
