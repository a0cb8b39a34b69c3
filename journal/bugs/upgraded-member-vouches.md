# One upgraded member made the previous release's members trust their backups

**Found by** an independent tester of [histories](../histories.md), minutes after that change. No release had it.

**How it showed.** One member was upgraded, and all five then went back to backups while the stores that saw a failover were late. The four of ee73f9b doubted nothing, and a deposit was lost. Neither program loses it alone.

**Cause.** The new packets said "running" in the field where ee73f9b says "vouched for", which looked like the same thing. And an answer of ee73f9b without a vouch was taken for a founder's. So the one new member founded a history alone, and at once vouched for the other four.

**Fix.** That field is never sent as true, and running has its own. Only an answer that names a boot counts towards a founding.

**Cost.** A member of ee73f9b that restarts in mid-upgrade gets no vouch from upgraded ones. If it then leads, every cell is confirmed once.

**Tests.** `TestNoPacketVouchesForAReleasedMembersLog`, `TestReleasedMembersAreJoinedOnlyIfVouchedForAndFoundNothing`.
