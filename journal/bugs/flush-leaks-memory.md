# Each flush left some memory behind

**Found** by following up [an hour in which memory was not level](../ageing.md#an-hour-of-load). A store's heap profile samples once in 512 KiB, which showed only filters and noise.
One copy that flushed 8,400 times, sampled once in 2 KiB, showed `pebble.ingestLoad1` at once: about 380 bytes a flush. For 154 copies that is 34 MB a day, until a restart.

**Cause.** Pebble 2.1.7 queues a table for its statistics if over a tenth of its rows are plain deletes. With `DisableTableStats` nothing empties that queue.
A flush has a delete for each transfer that was settled since the last.

| Option | |
|---|---|
| **Write sized deletes, with no size** (1d5c260e) | Pebble counts those from the table's properties, and queues nothing. Readers treat both kinds alike, and the format is the same |
| Turn the statistics on | They read tables in the background, and try a damaged one again without end. [Their errors would pass for a compaction's](disk-usage-stops-store.md) |
| Drop the deletes of rows that were never flushed | A spare does not know which those are |

Over the last 6,300 flushes the heap grew by 2.7 MB before, and by 0.3 MB after, which is the filters. A transfer writes the same bytes. `TestFlushedDeletesLeaveNothingInMemory` fails without the fix.

**Left.** A compaction turns a delete that meets its row into a plain one. An output above the bottom level in which over a tenth are such is still queued. A state has such a level only beyond 512 MiB.
With 35 MB of hot rows, 3,000 flushes of a draining backlog and 45 compactions queued nothing. With that limit lowered to 8 KiB, one compaction queued one table, as `TestADrainedBacklogLeavesNothingInMemory` shows. That is about 380 bytes for each table of up to 8 MiB.
Keeping every state on one level would end it, but such a state would then be rewritten whole at each compaction.
