# Reads with a short timeout never left a slow standby

Found by an independent tester of [reads at the standby](../reads-at-any-member.md), before their release.

## How it showed

The lab's link between c and d was cut, so each reached the other by a detour of 100 ms. Callers allowed 78 ms. In 16 s the gateways of c and d failed 549 reads whose homes were at other sites,
40 to 70 ms away, and showed no sign of stopping. b12e7723 failed none of those.

## Cause

A gateway learnt that a standby was slow in two ways: by timing its answers, and by giving up on it after at least 200 ms. A read that is dropped before either teaches nothing, so the standby kept its good time for ever.

## Fix

A read that is dropped at a standby rests it, if the home's site usually answers sooner than that. Without the condition, one caller with a timeout of 1 ms would keep everybody's reads from standbys.
The same run then failed 24 such reads. To send a read home halfway through its timeout was the other option, but a standby that needs over half of it would then never be used.

## Also

A standby that found a ledger's row missing left the read to the home, and did not audit itself as a home does. It now does.

## Tests

The trace `nearest`, and `TestAStandbyThatMissesANumberedRowAuditsItself`.
