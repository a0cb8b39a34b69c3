# A drain that held itself up

## What was seen

`TestASiteIsReplacedWithNoFailedRequest` failed three times of three on a busy machine. After 90 s, the drained store still held up to 39 of its 256 nearly empty cells.
Moves came in bursts, and `status` said "waiting for c-store-1 to load the cell's accounts" of a copy that c-store-1 had held from the start.

## The cause

A planned move waits until its next pair are not cold. A store called a copy cold if it had no image in memory, **and the loader had work for any cell at all**.
But a copy that has never been flushed gets no image, since all of it is in its buffer. Nor does one that memory has no room for.
Each move gives the loader work, and the loader rests seven times as long as it took, waits for a core included. So each burst of moves made all those copies cold, and the busier the host, the longer.

Now a copy is cold only if the loader has work to do on that copy's files.

These are single runs on two cores, with the machine's load average near 100:

| Build | The test's drain: 256 copies, 17 processes | A lab's `store drain`: 154 copies, 200 requests/s |
|---|---|---|
| 37f6551 | It cannot replace a site | 23 s |
| 7bebc684 | about 30 s | not run |
| Before the fix | 18 copies left after 90 s | 40 s |
| With 00e4fcb9 | about 28 s | 24 s |

- **Guessed wrong: the new waits for room, and the pauses in storms.** Those bear only on failback and balance.
- **Not found: which change after 7bebc684 brought it out.** The rule is the same in 37f6551. Flushes that give way would leave more copies unflushed, but we did not bisect.

## A floor

The search showed that no wait for callers' sake had an end. A store that stays cold, sheds for one hot cell, or has a noisy host would never get its cells.
Now, if such waits have let no planned move begin for 32 s, one cell moves anyway.

| Option | Verdict |
|---|---|
| A drain ignores cold copies | No: a large cell would open with every read going to disk |
| After some time, go on at the full pace | No: that is how [failback filled a store until it was failed over](../return.md) |
| **One cell each 32 s, the longest pause after a move that hurt** | Kept. It takes about an hour for 100 cells, so it is a floor and not a pace |

The floor also holds for a store that stays strained. Only one that is found slow gets nothing, since failover would undo it; it is tried again when its probation ends. The floor is tested against simulated stores only, and its cost to callers has not been measured.

## One drill failed afterwards

On two cores, `add-and-drain` and `failback` passed, and `evacuate` failed with seed 2871678770: one cell took no write for 40 s, though it was serving and every answer was right.
The load average rose to 271 in that run, and nearly every cell had failed requests, on all five stores. The same seed passed as the load fell. We put it down to overload, but did not trace why that cell, which had just moved, got no write through.
