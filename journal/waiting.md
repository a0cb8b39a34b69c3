# An answer that waits for a settlement

A transfer's 200 came before its credit, so callers who acted on it stranded money. The answer should be able to wait, without polling.

| Option | Verdict |
|---|---|
| The home holds back the write's reply | The write would be in doubt for the whole wait, and a time-out would give 504 for a payment that was made |
| The gateway polls | Load that grows just when a cell is stuck |
| **The write is answered as ever. The gateway then sends a read, which the home keeps** | Chosen. Any failure of the read leaves a true answer, `pending`. It follows a move as any read does |

"Not yet" is an empty result, so `Machine` needs no new method. The home notes which keys the read got, and marks it when an applied entry changes one.
Marked reads run at the next pulse. That adds 25 ms on average, and keeps a thousand waits on a busy key from running a thousand times for each write. [Both have since changed](waiting-at-the-payee.md).

Gateways and routers take a silent store for a lost one: they probe, resend, and count the wait as its latency. So the home first answers `Awaiting`.
Our first version marked only the job's copy of the attempt, and a test showed the home's latency at 345 ms in place of 100.
The read is renewed every 3 s. That bounds what a home keeps for callers who have left, and makes up for a lost reply.

**Measured** through two levels of routers, on three shared cores, at 0184dfb9, with 256 transfers at once. Calm, they took 0.49 to 1.15 s, with a median of 0.64. With a site cut off in mid-wait, 0.38 to 1.46 s.
None got `pending`, and each payee's page had its credit. The gateway's `BenchmarkRequest` shows no more allocations than at 37f6551 for requests that do not wait; processor time was not measured.
