# A calm gateway refused half of a distant caller's reads

**Found by** an independent tester of the public interfaces.

**How it showed.** A caller 250 ms away cancelled one request, and then sent bursts of 300 reads. About half of 22,500 got 429.

**Cause.** A ping's whole round trip was taken for a queue at the caller. One reset lowers the limit on that to 150 ms, which the path alone exceeded, and each refusal renewed the lower limit.

**Fix.** The shortest round trip seen, starting with that of the settings, is the path. Only the rest is a queue.

**Cost.** None that was measured.

**Tests.** `TestTheWayToADistantCallerIsNoQueue`.
