# A transfer can take over a second to settle

**Found** in the run on 525 machines: 7 of 750 timed transfers took over a second, at worst 1.12. The API promises no time, but the design aims at a second, and appkit says that messages usually arrive within one.

**Cause,** by reasoning and a test of the replica. It was not run again on processes. In a large cluster of busy small stores, a batch and its acknowledgement each [wait up to 250 ms](../store-packets.md#transfers) to share a packet.
One transfer fits in a second even so. But a cell has one batch at a time under way to another. A transfer that comes just after one has left waits for its answer, and then for its own: about 1.2 s between the farthest sites.

| Option | Why not |
|---|---|
| Wait 150 ms at most | Then two exchanges and three commits still take over a second. It also costs packets, which the longer wait was made to save |
| Send another batch while one is unanswered | It would be safe, as each batch starts at the oldest unsettled message. But a busy pair would send and check its messages several times over, and the machine would have to say which are new |
| Hurry an acknowledgement if more are waiting | The receiver cannot know of what came after the batch had left |

None was built at first. Nothing was lost or refused, so this was only speed.

**Fix.** The second option, without its cost: a further batch holds only the new messages, and names the one that it follows. The wait for a packet is now 50 ms at most. See [streaming transfers](../streaming-transfers.md).

**Tests.** `TestATransferBehindAnotherSettlesWithinASecond` passes by the shorter wait alone, as its machine does not stream. `TestAMessageWaitsForNoPulseAndNoEarlierBatch` has a real outbox, and 300 ms each way.
