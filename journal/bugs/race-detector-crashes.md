# The race detector crashed in CI

**Found by** `.ci/race`. In two of four runs the tests of `internal/store/backfill` crashed the detector, once with `ThreadSanitizer: CHECK failed` and once with a segmentation fault. No race was reported, and no test failed.
It looks like Go's open issue 78156.

**Cause,** from `runtime/time.go` of Go 1.26.8. A timer runs on a context of the detector, which only one thread may use at a time. Ordinary timers use their processor's. Those of a `testing/synctest` bubble all use the bubble's.
But a channel's timer that falls due while nobody waits on it is fired by whoever next reads the channel, on that reader's thread. The package's simulated links have many of those.

A test of ten lines shows it: in one bubble, 50 goroutines each set a timer of 1 ms, sleep for 2 ms, and read the timer.

| Option | That test, on four cores | Verdict |
|---|---|---|
| Nothing | 10 crashes in 10 runs | |
| Repeat the step after a crash | | The first try. The very next run crashed with the other message |
| Leave the package out | | Released in 37f6551. It lost coverage, and other packages use bubbles too |
| One thread for those packages | none in 10 | Three of them had not ended after 415 s |
| One thread, and a process for each test | | One test of the backup had not ended after 366 s |
| **Build the tests with two lines of the runtime changed, through `-overlay` (kept)** | none in 10 | A bubble's timers use their processor's context, as all others do. A planted race in a bubble is still reported |

The overlay is only for the tests under the detector. If a later Go changes those lines, `sed` matches nothing and the runtime is used as it is.
