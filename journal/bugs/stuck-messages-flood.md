# One failing receiver flooded the links

**Found by** an independent tester of appkit. A receiver failed for one id, to which 10,000 payments with messages of 2 KB had gone. On connections of 20 Mbit/s the p99 of unrelated writes
rose from 190 ms to over 1 s, and cells moved through 160 epochs in 45 s. With no limit on links, idle stores used 2.2 cores in place of 0.6, for ever.

**Cause.** A sender backed off only from silence. Any acknowledgement, even one that settled nothing, had the whole batch sent again at the next pulse, from each of 256 cells. Each became an entry at the receiver.

| Option | Outcome |
|---|---|
| Back off after any acknowledgement that settles nothing | Not built. A receiver may need many entries for one large group, and acknowledges only whole groups. Each of those entries would wait |
| Count it as silence | Not built. That turns to the ways round a cut link, and stops at 2.5 s |
| **The receiver says whether the batch changed anything** | Kept. If neither cell changed, the sender pauses for half the time that the messages have waited, up to 10 s, and then offers one group. A new epoch at the receiver ends the pause |

**Cost.** A receiver that begins to work with no restart waits up to 10 s. The acknowledgement has one more trailing field; a store of ee73f9b omits it, and is sent batches as before.

**Test:** `TestMessagesThatTheirCellCannotTakeAreOfferedRarely`. It saw 600 batches a minute, and now six. The tester's script passes in both of its shapes.
