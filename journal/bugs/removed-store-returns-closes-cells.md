# A store that was removed while down got its cells back

**Found by** an independent tester of the fixes to sites and members, on real processes. The fix for [a removed store let back in](removed-store-let-back-in.md), d57a905e, caused it. No release had that.

**How it showed.** `init --remove-store` dropped a dead store, whose machine then booted. Running nodes still kept it for its spares, and its cells moved back. Stores that restarted refused it, and 68 to 76 cells closed with every node up.

**Cause.** `init` asked whether the store was up, and not whether the controller still wanted cells there.

| Option | Verdict |
|---|---|
| The leader treats a store that is only kept as draining | A second source of modes, which differs between members and ends at a restart. Only reasoned about. |
| `init` demands that the controller has let go of the store | Chosen: that is in the members' log. |

**Fix.** Unless it is revoked, a store leaves only if it is retired, or holds no copy and is draining or was never added.

**Left.** `--unchecked`, with no member up, still takes the operator's word.

**Cost.** One `store retire`. **Test.** `TestAStoreThatCellsWouldGoBackToDoesNotLeave`. `TestARunningStoreWithCopiesLeavesOnlyIfItIsRevoked` demanded that a dead store may leave, and now retires it.
