# Splitting the controller's logic

**Problem.** `failover` had 47 files, and one type with 184 methods. Any of them could read any field of a store, so nobody could say what a safety rule depended on, or what a change to health would do to placement.

**What was made.** Six packages, each importing only those before it: `meta`, `facts`, `rules`, `health`, `placement` and `operator`. A store's beats and timers are private to `health`.
The largest type left is `placement.Round`, with 92 methods of which 24 are exported. The code did not shrink.

| Choice | Why |
|---|---|
| A verdict has one grade and one gravest reason, but keeps the lesser reasons | One reason alone would have changed the traces: a failover prices a store that is both on probation and slow by its slowness. Placement still asks about single reasons in places. Merging those changes behaviour, and belongs with the work on overload. |
| The rules may ask whether a store is up, and nothing else of its health | The later-copy rule and a force choose among stores that are up. |
| Callers keep the names in `failover`, as aliases | About 70 files use them, and need not know the parts. |
| Verdicts are cached for a round | Each takes about a dozen map look-ups. |

**How it was checked.** All 52 traces passed unedited. 807 simulated runs of 12 kinds gave the same trace and the same digest of events before and after.
`BenchmarkDecide`, once each on a busy machine: 51 µs before and 49 after with nothing due, and 571 and 454 with a site dead.

**Forces and formats.** What a force gave up was parsed from its summary, and its named store found among the last 8,192 events. Both are now fields of the state. The sentence is parsed only when version 1 is read.
Version 2 uses the wire's coder, so each part has a length. A member that skips an unknown field would part from the others, so a later release must leave a new field zero until all five can read it. Nothing enforces that yet.
