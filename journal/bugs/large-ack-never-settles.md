# An acknowledgement whose returns passed 7 MiB was never settled

**Found by** an independent tester of applications.

**How it showed.** 900 small messages waited for a paused cell, which then rejected them all. Each `giveBack` wrote 8.8 KB. None had been given back after 50 s.

**Cause.** `Settle` took all of an acknowledgement in one call, which was undone for its size at every try. A retry was cut to one message only if that came from a backlog. `Receive` had the same flaw, unless the application counted bytes itself and answered `Later`.

## Options

- Cut every retry to one message. The batch after it would be full again, so each message would cost a time-out of about 1 s, and every lost batch one more round trip.
- Count bytes in `record.State`. That misses what a callback does through its `Tx`, such as timers, and the rows that a `Put` replaces.
- Ask the `Tx`, which has the very number that the limit is on. Chosen; the others were not built.

## Fix

A store's `Tx` is `kv.Metered`. `Receive` and `Settle` stop once they have used 1 MiB, and the rest comes in the next batch, with the same verdicts.

**Cost.** One more call for each message. A batch takes a round trip for each MiB of work.

**Left.** An application that wraps its `Tx` must pass `UsedBytes` on. A single callback of over 6 MiB can still fail for those before it.

**Tests.** `TestMessagesWhoseWorkPassesAnEntryAreSpreadOverSeveral`, `TestAnApplicationIsToldTheSizeOfItsEntry`, and the tester's script.
