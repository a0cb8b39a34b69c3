# A CI that fails only for a bug

## The problem

Two of four runs of CI failed on tests that pass alone. The long tests ran in one `go test`, beside two jobs of the race detector. So up to 16 labs shared the cores with searches that use all of them, and the disk with tests that do little but sync. A lab keeps real time: 600 ms without a beat is a failover, and so are syncs of 0.7 s.

To see what that does, one test that assumes a placement ran with its stores paused or its disk frozen for up to 1.6 s, every few seconds. It failed in 6 runs of 19, against none of 9 beside mere load on the processor. `nice` yields the processor, and so had been no cure.

Both tests that failed last did show a bug: [the crash monitor's race](bugs/instant-crash-hits-two-stores.md), and [a count that a refill spoilt](bugs/verify-misses-cells-in-a-refill.md). The load had only widened their windows. The second took an hour to trace, since its message began with 200 skipped copies and was cut off.

## Options

| Option | |
|---|---|
| Longer timeouts in the labs | They would test another product |
| Run a failed test again | It hides bugs such as those two |
| Half the cores for labs, and half for the rest | The disk stays shared |
| Fewer threads for each lab | It changes what the loaded tests offer. Not tried |
| A list of the packages that have labs | Those have searches too, and the list would rot |
| **Tests that start processes go last, alone (kept)** | Each already calls `long.Processes`. With `CELLGATE_DEFER` that notes its name and skips, and CI then runs those names |

`.ci/report` prints the first lines of every failure before the whole output. A failed lab adds the last faults that its nodes logged, so a failover that nobody asked for shows at once.

## Measured

On 32 cores the phase of real processes takes about 10 minutes, which is the package of rollouts. Before it the race detector's tests of the storage take about 14, and most cores idle at their end. The two tests above then passed ten times in a row on four cores, side by side. Not every test of real processes has been repeated so.

## Still unsteady

`TestAnAnswerThatWasLongOnItsWayIsNotLive` failed once in two runs of that phase: over its slow link the page said that no member answers, which it does after 4 s without a piece of a status. That case took 43 s, against 17 s on idle cores and 33 s on two cores with eight busy loops, where it passed. So it was starved, as the phase began with 17 packages at once, and perhaps beside other tests that were being repeated. Whether the browser or the test's server stalled is not known. If it was the browser, the page should not count its own stall as the members' silence. The test is unchanged.
