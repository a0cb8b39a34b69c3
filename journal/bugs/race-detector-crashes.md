# The race detector crashed in CI

**Found by** `.ci/race`. In two of four runs the tests of `internal/store/backfill` crashed the detector, once with `ThreadSanitizer: CHECK failed` and once with a segmentation fault. No race was reported, and no test failed.

**Cause.** The second stack is in the runtime's firing of a channel's timer inside a `testing/synctest` bubble, on the detector's context for timers. It looks like Go's open issue 78156. The package's simulated links fire many timers at once.

**Not fixed, as it is in the toolchain.** That package's tests are left out of the race step, which is a loss of coverage. They still run without the detector, and the drill `empty-disk` runs its code with it.
Other packages use bubbles too, so the step is repeated, twice at most, after the first message, if nothing reported a race, a failure or a panic.

| Option | Verdict |
|---|---|
| Only repeat the step | The first try. The very next run crashed in the other way. |
| Run the package on one thread | Probably avoids it, and is worth trying. It had not ended after 70 s, and was not timed against the limit of ten minutes. |
