# A log source that no complete copy reaches

## The problem

On bf9a676, simulator seed 7000009008141 left a cell refusing every request for good, after one bad disk. It was 1 run in 110,910, and gave no wrong answer.

1. The cell opened on home `a1` and a new standby `d2`, which had only the log above position 63. `c1` had a complete copy that reached 77.
2. `a1` found its log damaged and dropped it, keeping its state at 126. It was planned as home again, wrote a marker at 127, and then found its state damaged too.
3. `d2` restarted. Neither of the pair was verified, so the later log was the only log source: `a1`'s, which held entry 127 alone.

A next home copies from one log source, and no complete copy reached that one. Yet `c1` reached `d2`'s log, and `d2`'s reached `a1`'s. The rule that a tail starts at the base
keeps every *sound* log within reach. Damage can cut a log off above the base and leave its end, and the end is all that the log source rule compares.

## Options

| Option | Outcome |
|---|---|
| Compare logs without the markers of abandoned plans | The first idea, and it cures that seed. Built in the model, which refutes it in 14 steps: the damaged home is promoted again, and is then ahead by a write |
| Take a copy that says it is damaged for the one bad disk, and trust its partner | Failed reads can strike any number of stores. With an old disk at the partner, that would lose writes silently where the cell now waits |
| Bar a copy whose log lacks the base from being home | It may be the only complete copy in reach, which promise 4 says must do |
| Let a plan name two sources, copied in turn | Changes the record on disk and on the wire, and the next home's protocol |
| **Relay: the partner copies the source's last entries** | Chosen |

The middle three were rejected by argument.

## The relay

When no complete copy reaches the source, but one reaches its partner, the controller makes the partner the next home. An incomplete next home used to give up at once. It now copies the source's log first,
writes no marker, and then gives up. The two logs are then equal, so the partner is a log source by the old rule, and an ordinary plan follows.

Nothing is discarded, no disk is guessed to be the bad one, and the log source rule, the record and the messages are as they were. It costs two more entries in the controller's log.
In `TestALogOutOfReachIsRelayed` writes resume 0.7 to 1.5 s after the complete copy returns. Before, they never did.

## Why the tests had missed it

The model's bad disks were empty or old, and both of those are whole: neither leaves a short log with no state beneath it. `-damages` now lets one store lose its log or its state, any number of times.
Without the relay the search finds the fault in 21 steps and 112 million states. 900,000 walks from a serving cell did not, since it needs a gap that stays open through two failovers. From `-filling`,
which starts on a tail, the search takes 10 steps, and walk 1,935 finds it.

The simulator's damage spoilt the log and the state together, at a random moment, and most fills ended within a second. `DamagedFills` holds a fill open for up to 6 s, while one of the pair loses either part
by turns and both crash. Of its first 600 seeds 12 stuck without the relay. None of 2,000 did with it.

## Two neighbours

**A log that cannot be read.** A bad sector proves no damage, so its log is kept, and may be the later one or tie. A source sends from the base without asking, to save a round trip. It met the sector, stood down,
and was chosen again: 400 epochs in 30 s, though its partner had those entries. A source whose disk has failed now asks first, and the controller prefers its partner, as source or as relay.
Each change is needed: `TestALogThatCannotBeReadIsLeftAlone` fails without either.

**A dropped log and an unflushed state.** One seed of 2,000 lost committed entries, and left its cell closed. A copy dropped its log, counted as complete again at once, and the cell went on to `serving`. The other disk then went bad, as the
assumptions allow. A crash took the first copy back to its last flush, beneath entries that nobody had any more. The engine did ask for that flush, but nothing waited for it, and it can queue behind other cells'.
A copy is now sound only once its state is flushed as far as its log was dropped. The old simulator never left a copy a sound state after the loss of its log, so a snapshot always came in between.

## Limits

The search with one write as well (`-filling -crashes 1 -disks 1 -damages 2`) was stopped unfinished at 28 GB, so only walks cover damage with both writes and failovers.

A source must be able to read the entries that its partner lacks. If they are damaged it drops its log, and its partner becomes the source. If the reads only fail, the cell waits for them to work:
those entries may be all that shows the partner's disk to be an old one.
