# A member of the new release could not join those of the last

**Found by** an upgrade node by node from 7952cbfe, before any release had the bug.

**How it showed.** The first member to be upgraded stayed `member_down`. Two more would have left the cluster with no leader.

**Cause.** 8c82f507 added a field at the end of a member's status, as the rules of the wire allow. But a packet's parts have no lengths, so the field displaced the history that follows. Every test ran one build against itself.

**Options.** Raising the wire's version would have cost a stop of the whole cluster, for nothing.

**Fix.** The field is at the end of the packet.

**Cost.** None.

**Tests.** `TestPacketsKeepTheLayoutOfTheLastRelease` has bytes that 7952cbfe wrote. The suite still runs no process of the last release.
