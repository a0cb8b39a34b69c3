# One bad bit at a standby closed the cell until its home returned

**Found by** an independent tester of the storage. A bit was flipped in a block that a standby never reads, and the home's site was cut. The standby met the bit as it opened the wallet, and the cell stayed
`unverified` until the heal. Two seconds of read errors did the same to 13 cells, and they stayed closed once reads worked.

**Cause.** A copy drew a new boot id after every error. That id did two jobs: it told the controller to pair the cell again, and it withdrew the copy's word that its log holds every acknowledged write. A fault of the state calls only for the first.

| Option | Outcome |
|---|---|
| Open the wallet only after the promotion | Moves the window. A scrub or a passing read error just before the cut still closes the cell, and early writes need the wallet |
| Keep the boot id only while the cell is sealed | The same |
| Keep it, and take the role up again when reads work | A home would have to know what it had appended and answered in that term |
| **Keep it, sit the term out, and report the epoch of the fault** | Chosen |

A copy now draws a new id only when it drops its log: it has diverged, been outvoted, or lost entries that its state needs. Otherwise its report has `StoodDown`, which the controller treats like a restart, except that the copy is still a log source.
A controller of ee73f9b does not know the field. It finds the pair silent, and acts after 5 s.

**A wrong guess:** that a verified member is always the best source. `TestALogOutOfReachIsRelayed` and `TestALogThatCannotBeReadIsLeftAlone` then stuck, since such a member ruled its restarted partner out and could not hand its own log over.
So if every verified member is unsound, the logs that would do had it restarted will do too, and the leader waits up to a second for the partner's report. Every plan is thus either one on a verified log or one that ee73f9b would have allowed.
A source that cannot read what a next home lacks was then tried without end, and its cell was never stuck, so it could not be forced. After two tries that plan is now left alone for 15 s, or until the source is sound.
In the model, a damaged store may now stand down and keep its boot id.

## A log source whose reads keep failing

[The relay](../log-relay.md) left a cell waiting if the later log could not read the entries that its partner lacked. Those are the last few, which were in memory until the copy became unsound and let go of them. It now keeps what it has not applied, and hands that over ([also as next standby](unsound-source-lets-go.md)).

If the source had restarted as well, and its reads failed after the start, the cell still waited. Those entries are then all that could show the partner's disk to be an old one, so going on without them is a force, and that was taken for the end of the matter.
But a store cannot start without reading its whole log. So each copy that its record names now keeps its last 1,024 unapplied entries in memory from the start, and a tail keeps them too. That costs a start after a crash up to 1,024 reads a copy from the page cache,
which its replay is then spared. A partner that lacks more than those, of a log that cannot be read, still needed a force, [until that bound was tied to the home's](far-ahead-log-source.md).

**Cost.** One field in each report. Nothing on a request's path.

**Tests.** `TestAFaultOfTheStateDoesNotCostTheLogItsStanding`, `TestALogSourceThatCannotReadHandsOverFromMemory`, `TestALogSourceThatCannotReadIsNotTriedOverAndOver`, `TestARestartedLogSourceThatCannotReadDoesNotHoldItsCell`, and the trace `stand-down`.
