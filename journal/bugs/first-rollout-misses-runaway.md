# At version 1, a rollout passes a program whose call has run away

**Found by** an independent tester, a model.

**How it showed.** In an upgrade from b12e7723, a write looped on the canary, which barred it and restarted itself. The rollout went on, and `status` had no `poison`. At version 2 the same rollout stopped at once.

**Cause.** `Warden.Tick` sends no verdict before version 2. A rollout needs two falls to blame a program, and the write succeeded at the next home.

## Still open

Before version 2, one restart that no command caused should fail a wave. Or the rollout could read verdicts from the store's metrics.

`TestARolloutAtTheFirstVersionStopsAtACallThatRunsAway` is expected to fail.
