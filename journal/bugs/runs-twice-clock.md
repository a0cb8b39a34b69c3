# A restart on a clock that had stepped back raised `runs_twice`

**Found by** a tester, as a lead.

**Cause.** A member took a report with an earlier start time than the last for one from an older process. The finding lasted 5 s.

**Fix.** Start times are now compared only for equality. Two processes run if one is heard again after another.

**Test.** `TestTwoProcessesAreToldFromARestartWhateverTheirClocks`.

## Other uses of the wall clock

These were read, outside the backup. None decides an epoch, a lease, a verdict or an answer.

| Use | On a wrong clock |
|---|---|
| times of entries and events, expiry of holds and certificates | as [the guarantees](../../docs/guarantees.md) say |
| whether a planned move is keeping to its 3 s | another member's `status` shows the cell as closed meanwhile |
| the hour for which `store_disk_fault` shows | the notice lasts longer or shorter |
| a log segment's age at a start | it is trimmed earlier or later; an age is never negative |
| a busy node's slower handshakes | ignored |
| files' times, to notice a change | compared for equality |
