# The log holds results, not commands

## The problem

A write is stored on three copies. Measurements made before we began put a wallet write on Pebble at 58 to 100 µs, about
half of it in two reads: the account, and the miss on a fresh idempotency key. With 30% writes, three such copies cost
52 to 90 µs a request, against a target of 60 for everything.

## Options

1. **Commands in the log, each copy runs them.** The textbook form. Every copy pays the reads, keeps the accounts in its
   cache, and must be exactly deterministic, across versions too during a rolling restart.
2. **Commands, with a hint from the home** that the key is new. Saves one read of two. The rest of 1 remains.
3. **Results in the log.** The home runs the command when it appends, against an overlay of the entries not yet applied.
   The entry is a list of puts and deletes. Followers write it blindly.

We built only the third. The first two were ruled out on the figures above, not by measuring them here.

## Why it is safe

The model treats entries as opaque, and needs an answer to wait until its entry is applied. That still holds: the result
is computed early and held back. An entry's result depends only on the entries beneath it, and two logs that share an
(epoch, position) are equal up to it, so an entry that commits, under whichever pair, commits with the predecessors that
it was computed from. The overlay and the wallet's in-memory tables die with the tenure. Reads never see the overlay.

## What it costs

- An entry is larger than its command, since it repeats the account id in each key.
- A write that changes nothing (a replay, a 404) still needs an empty entry, because its answer may rest on entries that
  are not committed.
- A running hash of results would now compare each entry with itself, so we keep none. `verify` compares the copies'
  whole states instead, which also catches a disk that lies.

## What it gave besides

The cell layer knows nothing about money, a follower has no way to disagree with its home, and wall-clock time needs no
special path into the log.

## Two smaller departures from the first design

**No history of epochs beneath the log.** The design kept each epoch's first position for ever, so that logs could be
matched beneath the trimmed part. But a follower that matches only there needs a snapshot anyway. A copy keeps the mark
beneath its first entry, and is *complete* exactly when its log contains its state's mark.

**A tail replaces the log.** The design kept a follower's old entries beneath the gap. We drop them. A tail starts only
at a committed position that the follower lacks, so what is dropped is divergent or is held by both members of the last
serving pair. The log is then always one unbroken run, and the gap is always filled by a snapshot. Spares start the same
way, so a home never has to pin its log for a slow copy.
