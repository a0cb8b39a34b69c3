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
- **A member that restarts during a jump must not vote its own clock.** So a reading has two values, the wall clock and the vote, and a node without a time takes any member's vote before any clock. Three that restart [need more](bugs/restarts-let-a-clock-jump-in.md).
- **A late message looks like a slow clock.** A store that was paused for a minute would read five queued readings that all agree. Each therefore carries its sender's monotonic clock, and the receiver keeps the least delay that it has seen,
  forgetting 1% of the time for drift. That needs no round trip. But a paused virtual machine's monotonic clock stands still, and by that rule alone it was called fast for a hundred times its pause. So lateness that lasts 30 s is believed.
  First readings have no such history, so a member begins only on a quorum that its own clock is near.
- **A store could be a home before its first reading,** as those come each second. So records carry one too, and a store cannot be a home without a record.
- **Sound clocks are used as they are.** A one-way reading is off by its delay, up to 150 ms between sites, and NTP does better. With all clocks within 2 s, entries have the times that they always had.

Readings are fields at the ends of two messages, so they need no version of the cluster. A store beside members of b12e7723 hears none, and uses its own clock. The cost is one small message a second from each member to each store.

## Accounts that are already dated ahead

b12e7723 may have made some, and so can a cluster whose members all start fast. Entries never change, so only the later ones and the statements can be mended.

| Option | Verdict |
|---|---|
| Leave them | An account that is a year ahead has wrong statements for a year |
| Always give an entry the present time | Any clock that is behind would move a boundary that was final, and no search by halves is left |
| Skip, in the search, entries that are dated after the account's newest | It needs no new field, but stops working when the true time passes the false one |
| A request with which an operator mends an account | It is the only sound witness, but someone must first find the accounts |
| **Let the time fall when it is beyond doubt, and list the falls in the account** | Built. A boundary is the last entry dated before it, found with one more read for each fall |

"Beyond doubt" is over a day, which is more than any time zone, by a time that a quorum's clocks have borne out for ten minutes. Waiting costs little, since the fall also brings the entries of the wait into statements.
The list is a new last part of the account's row, so it waits for the cluster's version. `verify` accepts a fall only if it is listed, and a recount finds the list again from the ledger.

This adds an assumption. If most members are over a day slow from a cold start, or for over an hour, and ten more minutes pass, right entries are taken for misdated. Nothing in the cluster can tell that from the opposite case.
Clocks that are that slow often fail on certificates first, and a fast one has been seen, so the choice went this way.

## On real processes

Eleven nodes at three sites, each with a `time.Now` that a script can step, and 12 accounts. The last two rows are from a build whose ten minutes were 15 s.

| Clocks | Entries' times | Right statements |
|---|---|---|
| One store a year fast for 15 s | Right, with a finding. b12e7723: a year off | 12, against 8 |
| A site with two members 30 days fast from the start | Right | 12 |
| All 30 days fast; then a member and a store restart; then all 30 days slow | Right. A `hold` of an hour stood | 12 |
| All 30 days fast from the start, and corrected | Wrong 5 s after that, and right 80 s after | 0, then 12. `verify` says sound |
| Four accounts misdated by b12e7723, which is then upgraded | Wrong until `upgrade finalize`, and right after | 8, then 12. `verify` says sound |

## What is left

An account that is less than a day ahead stays so until the time catches up. One that gets no further entry keeps its misdated ones out of statements.

Gateways and routers take no part. A machine's own clock still checks certificates, so one that is wrong by more than their life cannot connect. A clock that creeps by under 2 s in each second, on three members, is followed.

## Details

- After most members' clocks jump, the cluster keeps its time for as long again as it has held it: at least a minute, and at most an hour. Then it follows them. A member that restarts begins that wait again.
- If wrong clocks have dated an account over a day ahead, its next entry gets the right time, once the clocks have agreed for ten minutes and the upgrade is finalized. The misdated entries keep their `time`, and statements count them with that next entry. Until there is one, they count them as dated.
