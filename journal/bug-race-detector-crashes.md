# The race detector crashed in CI

**Found by** one of three runs of `.ci/run`: the tests of `internal/store/backfill` ended in `ThreadSanitizer: CHECK failed`, with no race reported and no test failed. It did not repeat in 24 runs that were cut off after 75 s.

**Cause.** Probably Go's open issue 78156, a crash of the detector under `testing/synctest`, which those tests use. That was not proved.

**Not fixed, as it is in the toolchain.** `.ci/race` runs the tests again, twice at most, only after that message and only if nothing reported a race, a failure or a panic. Running them on one thread might avoid it, but was not shown to, and may pass the time limit.
