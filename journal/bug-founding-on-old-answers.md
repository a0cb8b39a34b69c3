# A history was founded on answers that were seconds old

Open. One of 2,000 fresh seeds of `TestDamagedFills` on b875b3a found it; it came with [histories](histories.md).

With b down, e restarted and could not join, being cut off from c. The other three went on committing. Then c lost its disk, and b and c started.
e founded a history with them at once, on its own log: it held answers from a and d, whose logs had been equal to its own. Two cells' later records were lost.
The stores' epochs showed that, so no write was lost, but those cells wait for `recover`.

**Cause.** The fourth answer is meant to cover one spoilt disk. A running member answers once in a boot, so its answer can be older than the loss.

**Not yet tried.** Forget running members' answers whenever a peer answers from a new boot. That is as safe as losing a packet, and costs a round trip. Refreshing them all the time could keep a joining member behind for ever.

**Test:** `TestAFoundingOnOldAnswersLosesNoRecord`, expected to fail.
