# `/readyz` passed for 1.4 s after a cut

**Found by** an independent tester of overload, with 21 gateways in a site and no routers.

**Cause.** Past 20 callers, [the calls to other sites](../gateway-reach.md#seeing-ones-own-cut) begin only at a pulse, up to 0.93 s after the cut, and take 0.56 s more.

| Option | Outcome |
|---|---|
| Begin the calls 350 ms after the last word | Built. It met the second, but an idle gateway sent 4 messages a second and woke 6.6 times, where 2.5 are allowed |
| **A check waits while the last word from another site is over 0.9 s old** | Kept. It ends with the next word or with the cut, and adds no message |

**Cost:** in an idle gateway of a large site, a few checks wait up to a round trip. A gateway that is cut off still holds requests until it has seen that, for up to 1.5 s.

**Test:** `TestOneOfManyCallersIsNotSurelyReadyASecondAfterItsCut`. `TestOneOfManyCallersRefusesRequestsASecondAfterItsCut` is expected to fail.
