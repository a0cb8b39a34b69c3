# A Send inside giveBack stopped the cell at its next move

**Found by** a reviewer, and shown on the programs by an independent tester of applications.

**How it showed.** An application sent two messages for each of 600 rejections. After a later move each home stood down with `ErrMissing`, at ten epochs a second.

**Cause.** `Settle` saved a backlog's row only if its count had changed. A `Send` in the callback pushed as many as `Settle` popped, so the row went on naming a deleted message.

**Fix.** The row is saved whenever anything was popped. `Open` looks each backlog's first message up. If that is gone it starts the backlog at its first stored message, and the next `Send` or `Settle` saves that. The standby checks what `Open` read, so a row that only this copy has lost is still a dispute. A repair at the first batch would spare the lookup, but `Pending` would be wrong until then, and `OutboxBatch` may change nothing.

Nearby, `Receive` stored a wrong `Reason` if that lay in the buffer of `record.State.Encode`. It now copies it first.

**Cost.** A failover reads one more row for each destination that has a backlog.

**Tests.** `TestMemoryMatchesTheStateWhenRejectionsSend`, `TestABacklogThatNamesSettledMessagesOpens`, `TestAReasonMayBeInTheStatesBuffer`.
