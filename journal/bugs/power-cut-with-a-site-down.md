# A power cut that leaves a site down keeps cells closed after recover

**Found by** an independent tester, a model.

**How it showed.** Every node of five sites was killed, and four sites started again. No cell took a write in 35 s, and 103 took none after `recover`. On three sites, 171 did not. A force then lost no acknowledged write, so the copies were whole.

**Cause.** A restarted store cannot show that its folder is its latest, so it is `unverified`, and its cell waits for the partner.

## Still open

A running backup, or the operator's consent to `recover`, could vouch for a restarted copy, so that no force is needed. The backup alone cannot vouch for the writes after its newest cut.

`TestACellReopensAfterAPowerCutThatLeavesItsHomesSiteDown` is expected to fail.
