# Waits for one closed cell stalled the Go client

**Found by** a tester (a model). With a merchant's cell closed and one core, 1,100 `TransferAndWait` a second kept 343 of 500 deposits to sound cells from being sent. It came with [the client's room](client-never-catches-up.md), and was in no release.

**Cause.** The first attempt of a wait kept its place for the gateway's whole wait, 4.75 s, though its debit took milliseconds. So 860 such calls a second took all 4,096.

| Option | Verdict |
|---|---|
| Places of their own for waits | Waits for sound cells would stall in the same way |
| Give a place back after 0.6 s of silence | A process that is behind is silent too, and that is what the room is for |
| Never wait in the first attempt | Two requests for every such call |
| **Do not wait in it once half of the places are taken** | Chosen. The repeat waits, and needs no place |

**Cost.** A second request for each wait, while places are scarce.

**Test.** `TestAStreamOfWaitsForOneCellLeavesRoomForOtherCalls`. With the tester's load, all 500 deposits are now made.

The tester's lead was true too. A wait for events is sent in whole seconds, so with a `Wait` under 1 s, or an `AttemptTimeout` under 1.34 s, `Consume` asked without a pause: 9,999 times in 10 simulated seconds. It now rests 250 ms after an empty page that no gateway has held (`TestAConsumerThatCannotWaitPausesAfterAnEmptyPage`).

## Still open

A gateway also holds a plain call to a closed cell, and that keeps its place as long. The client cannot tell it from a call that is slow because the process is behind (`TestAStreamOfCallsToAClosedCellLeavesRoomForOtherCalls`).
