# A payer's returned payrolls failed payments that had been accepted

**Found by** a tester, a model that had not written the code, in the first [admission of payments](../payment-work.md). That was never released.

**How it showed.** One caller sent `each` payments of 1,000 legs to missing ids of one far cell, with names of about 125 bytes. After 5 s the two-leg `all` payments of that payer, and of a cell-mate, ended as `not_agreed`: 15 of 20 each. In a second case, a poll for a payee with a lane was let in behind 24,000 messages, and failed.

**Cause.** There were three.

- A leg left its payer's count when it was spilled, after 3 s, even if its queue was moving. So a payer could add 1,650 legs a second whatever the drain.
- The limits counted messages. But a batch also ends by its bytes, and long returns drain at 600 a second where short ones reach 3,000.
- A lane waits for what lane 0 had when it began, and that was not counted as ahead of a poll.

**Fix.** A leg counts until it is settled, unless its queue has settled nothing for 3 s. A message counts once more for each 160 bytes of its names, for its payer and ahead of a poll. A lane that waits counts lane 0 too. A new home does not read its backlogs, and so takes their messages for the longest.

| Other option | Why not |
|---|---|
| Refuse a poll by the age of its queues' heads | One payer's slow queue would still get its cell-mates refused |
| Only keep spilled legs in the count | 5,000 long returns take over 8 of a poll's 10 s |
| Stop a poll's clock while it is queued | The payer's money would be held for no stated time |

**Result.** In the first case 67 of 67 payments complete, and the cell-mate is never refused.

**Cost.** A payer with the longest names has one full payroll under way at a time. After a move, `all` payments get 429 behind a backlog of 2,500 messages, until that has drained. Each leg under way takes 48 more bytes.

**Tests.** `TestReturnedPayrollsFailNoPaymentThatWasAccepted`, `TestLegsCountForAsLongAsTheirQueueMoves`, `TestAPollIsRefusedForWhatItsPayeesLaneWaitsBehind`, `TestANewHomeLetsNoPollInBehindASlowBacklog`.
