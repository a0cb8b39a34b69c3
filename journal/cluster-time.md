# A time of day that no one clock can move

## The problem

An independent tester of b12e7723 made one store's wall clock a year fast for 15 s. An entry's time may not fall, so every account that was written meanwhile gave that date to all its later entries.
A statement up to tomorrow closed at 0 for a balance of 110, in 4 accounts of 12. `status` had no finding, and `verify` said sound. The leader's clock could likewise end every `hold`, or stretch one for a year.

## Options

All were weighed by argument.

| Option | Verdict |
|---|---|
| Only a finding | The harm is done in the first millisecond |
| A node whose clock is off exits | It turns one bad time source into the loss of every site, for a value on which no write depends |
| The standby refuses an entry that is dated far ahead | Two clocks cannot tell which is wrong, and the cell would close |
| The wall clock at the start, plus the monotonic one | It keeps a clock that was wrong at the start for ever, and restarts undo it |
| The median of the sites' clocks | It follows a jump of all, and has no answer for two sites that differ while the third is lost |
| **A quorum of members, kept as an offset from the monotonic clock** | Built: `internal/protocol/clustertime` |

Three of five members always span two sites, so the count of sites and stores drops out. Stores only follow.

## What it took

- **A jump of all clocks cannot be told from their correction.** So the reading that has lasted longer wins, within a minute and an hour. A fixed wait was the first idea: a short one lets a bad time source through, and a long one
  keeps a cluster that started wrong on its wrong time for that long. Believing steps backwards at once was the second, since a late date does the lasting harm. But then a slow jump's correction is a step forwards, and waits.
- **A member that restarts during a jump must not vote its own clock.** So a reading has two values, the wall clock and the vote, and a node without a time takes any member's vote before any clock.
- **A late message looks like a slow clock.** A store that was paused for a minute would read five queued readings that all agree. Each therefore carries its sender's monotonic clock, and the receiver keeps the least delay that it has seen,
  forgetting 1% of the time for drift. That needs no round trip.
- **A store could be a home before its first reading,** as those come each second. So records carry one too, and a store cannot be a home without a record.
- **Sound clocks are used as they are.** A one-way reading is off by its delay, up to 150 ms between sites, and NTP does better. With all clocks within 2 s, entries have the times that they always had.

Readings are fields at the ends of two messages, so they need no version of the cluster. A store beside members of b12e7723 hears none, and uses its own clock. The cost is one small message a second from each member to each store.

## What is left

Gateways and routers take no part. A machine's own clock still checks certificates, so one that is wrong by more than their life cannot connect. A clock that creeps by under 2 s in each second, on three members, is followed.
