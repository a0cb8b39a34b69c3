# A reader got no 410 while other cells were busy

**Found by** a tester, a model. After a restore, a relay kept a far cell's lost events for 45 s and 10,000 other events, with nothing in `behind`. The 410 came once the load ended.

**Cause.** A follower's "you are ahead of me" counted as quiet, and only the fourth ask went to the home. Other cells' events ended that request first. The next dropped the home's answer as not its own, and began counting again.

**Fix.** In [the new reader](../event-reader.md), that word from a follower is no answer, and the home is asked at once. A withdrawal stands for 2 s, whichever request asked. A cell with no answer is waited for, and then named. The same case now gets its 410 in 0.3 s.

**Cost.** An ask at the home whenever a follower lags behind a cursor, which is mostly after a change of gateway or a failover.

**Test:** `TestSeeds` in `gateway/follow`, which catches the mutant `ahead-goes-to-the-home`.
