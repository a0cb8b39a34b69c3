# An ended token paid at a home that woke with its cells

**Found by** a tester (a model), in the fix that has stores refuse a request with an outdated roster. Under `hold --failover` a site was frozen and cut off, and `apply` ended a token and exited with 0. As the site woke, its gateway and its store applied up to 20 of 20 transfers with that token, in 3 of 7 rounds.

**Cause.** The fix rests on the home knowing the roster, and its model assumes that `apply` waits for the home. `apply` waited only for nodes that report. Without a hold a silent home has lost its cells by then, which hid the gap.

**Options.** A standby's acknowledgement could name its roster, and the home wait until it has that one. That adds a field to the busiest message, and the home has already run the write by then. The model's assumption is cheaper to make true.

**Fix.** A withdrawal is finished only once every cell that is open to writes has a home with the new roster. A failover brings that about within a second. Where none can happen, `apply` exits with 4 and names the store, so it never says that a token has ended while that can still pay.

**Cost.** A revocation with no quorum, beside a silent store that has cells, now exits with 4. It is in force at every other node all the same.

**Test.** `TestAWithdrawalIsUnfinishedWhileAHomeThatLacksItKeepsItsCells`.
