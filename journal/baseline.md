# The baseline

The tag `baseline` is commit d1c83e2, the first that ran the whole job: five sites, the wallet through gateways, a cut and a heal,
and the checker passing. Its pages on configuration and guarantees came a few commits later. Later commits are timed against it
with `cellgate bench`.

Its first figures, with its own load generator, on a 32-core machine that ran nothing else:

| Run | Result |
|---|---|
| One cut at 20,000 requests/s, 1 million users | outage 0.598 s, no failed request |
| One cut at 100,000 requests/s | outage 0.888 s, 2 failed requests |
| One cut at 150,000 requests/s | outage 0.969 s, 2 failed requests |
| p99 above the floor at 150,000 requests/s | reads 442 ms, writes 470 ms |
| Server CPU per request | 260 to 275 µs at 50,000 requests/s; 114 µs at 145,000, overloaded |
| Writes to one account | 90,800 and 92,800 a second |

Only one site was cut in each of these. All five were cut in turn only on a shared machine, where the checker passed but the times
(0.96 to 5.0 s) measured the other work on it.

[Performance](results-one-machine.md) has it beside the final code, both under [the later generator](load-generator.md). It does far
worse there at 150,000/s: the first cut of a run took 0.94 to 1.97 s, and later ones up to 8.7 s. It is at its limit at that rate
before any cut, the host was busier, and five cuts in a row leave it no time to recover. So that comparison shows spare CPU more than
a faster protocol. [At a low rate](outage.md#on-real-processes) the protocol's changes are worth about 0.1 s.

## Why it was not a slow first version

We could have built the plain design first: commands in the log, one Pebble database, four controller rounds. We started from the
design that we expected to end with, since the choices that decide the outage are in the protocol and are hard to change later. So
`baseline` already has the overlapped moves, results in the log and early forwarding, and the distance from it understates what
those are worth. [The outage](outage.md) removes them one at a time instead.

It also has defects that were found later, among them a log segment that could be replaced while it was being written. It is for
measuring only.
