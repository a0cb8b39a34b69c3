# A copy that can tell that it is wrong

## The problem

37f6551 had no reference for a state but another state. The pair compared hashes for ever, the spare voted, and lineage said whose vote counted. Two expected failures showed what that missed:
a value that went wrong after its sweep was served, and a new standby took anything and then became a clone. And until a key was swept, each read of it cost an entry and a round trip, for a time that grew with the history.

Now [the log is the reference](../docs/architecture.md#wrong-copies).

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Where checksums live | only inside storage; an entry has one for all its rows | 4 bytes on each row in the entry | Archives, feeds, `cell lost` and released logs keep their formats, and only storage strips. |
| What an entry carries | the total after it, and what it removes from each table | each touched table's digest | 12 bytes, and 9 for each table in which it replaces a row. Four rows in four tables, one replaced, take 21 bytes against 52. A total, unlike a difference, also shows a skipped entry. |
| A put that has not read its row | the layer reads it, and a long one goes to the standby as a hash | forbidding it | Released applications keep working. |
| Overwrites of the ledger | the schema names each row's count; no count may fall, and no row pass it | a lookup on disk for each line, or one only in memory | No write of the wallet gains a disk read. The lookup in memory was built first: it let an old number be used again, and every copy then failed its audit. |
| An absent append-only key in a query | the standby always checks | only until the table is audited | A row can be lost after an audit, and no state of "audited" has to be kept. |
| An unproven query | it runs again at the end of the log, as a write would | reading its keys again for the standby | The second read might be right when the first was wrong. |
| A standby that cannot check | it takes only what the home has checked first | the home checking before it commits | The standby may be the next log source, and would then commit what the home had just found wrong. |
| When the home checks by itself | once the standby says that it cannot, and [later](first-small-runs.md#the-outage) also if the record names no copy there | until it says that it can | An ordinary failover's early writes would all read the disk. |
| Released entries that are not applied | they have no digest, and a copy reads the rows that they replace | rewriting logs | A tail has no rows to compute from, and a forced marker needs the same path. |

No entry reaches a disk before it is checked, so no copy has to remember another's refusal. Three rules left the main model, and `spec/audit` has the 15 that are needed now.

## Measured

Four cores of a shared machine: `bench --users 500000 --entries 10000000 --stores 1 --gateways 1 --rate 8000 --warmup 5s --duration 15s`, two runs each, in turns.
The new build is 9587d38e with the commits of the following minutes. It has many other changes since 37f6551, so these figures are not this change's alone.

| | 37f6551 | new |
|---|---|---|
| stores' CPU for a request | 202, 174 µs | 132, 144 µs |
| reads' p99 above the floor | 279, 137 ms | 13, 15 ms |
| writes' p99 above the floor | 373, 96 ms | 43, 52 ms |
| outage of a cut | 19.5, 0.72 s | 0.59, 0.76 s |

After a crash of a cell's home, it answered balances, old keys and pages locally again after 22.2 s with 100,000 entries, and after 4.7 s with 5 million. That includes the wait for failback.

## What went wrong on the way

- A standby that had conceded looked sound until its audit ended, so the controller paired it again at once. The simulator showed 300 epochs in 30 s. It now stays unsound while it is suspect.
- A standby forgot its refusal at a change of spare, and so never conceded.
- The store did not pass the schema to its copies. Every test of the pure code passed, and real pages took a round trip.
- The mutant `checked-first` survived every directed test and 200 seeds, since a home learns within a round trip that its standby cannot check. Only an early write gets there first.
- Two seeds of 2,000 failed because the simulator took a write for appended once the machine had returned. A put's own lookup can now fail after that.
- With lineage went the rule that a disputed home fills no spare. A spare that had failed its audit then became the clone of an unconfirmed home, `verify` showed two against one, and discarding that home only began a second dispute. A home is now silent to its spare until its digests are confirmed.
- `cell accept` took a copy whose account was stale or lost, though the next write would then replace a line of its ledger. It now refuses. Dropping the lines above the count would let one flipped bit delete sound history.

## A table that is too large to load

A third case was first left out. With no index for a hot table, and a standby that cannot check, the home audited that table once in its term. A compaction that lost or revived a row after that went unseen, and a write could rest on it.
The model never had the gap, since its audit sees the rows as they are. The simulator hid it, by having a block's checksum fail in just that case.

| Option | Verdict |
|---|---|
| Audit the table again for each batch of writes | Exact, but every write during a fill would wait for a flush and a whole table |
| Check each compaction's output against the digests | Costs every store at all times, for a case that needs two faults and too little memory |
| A stored digest for each small range of keys | Another format, and more bytes for each write |
| **An audit counts for entries older than it, and for later ones until the files change** | Built. The state counts its flushes and compactions. Writes wait once after each, and only in that case |

The others were judged on paper. The simulator's excuse is gone, and without the rule it loses money at seed 31000000000093.

A forged row of history stays. Any check that one copy keeps can be forged with the row, and accidents are caught by a block's checksum, or by the sums at each merge. `TestAForgedRowOfHistoryCountsOnlyUntilAnAudit` pins what it can do.

## Left

- [Two cases](../docs/guarantees.md#wrong-copies) pass every check. A compaction could once lose an idempotency key unseen. We weighed a stored digest for each small range of keys; [segments](segments.md) removed the cause instead.
- A failover onto a standby with no copy is slower. With one site down and a second cut off, at 5,000 requests/s, the load dropped 3,060 and 1,573 requests, against 1,246 and 318 on 37f6551.
  The likely cause is that the term's first entry waits for audits of the tables that the machine scanned. Proving such a scan against the index of checksums would remove that wait.
