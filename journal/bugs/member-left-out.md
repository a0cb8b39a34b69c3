# A member that missed a founding no longer counted

**Found by** an independent tester of the core promises. It came with [histories](../histories.md), and was never released.

Site e was cut off. Members a and b restarted together, so the four founded a history. Then c and d were lost, and e came back. The three reached each other and had no leader,
so a dead store's 129 cells stayed closed. ee73f9b failed them over in a second.

**Cause.** e still ran in the old history. It heard too few to leave that, and joining takes three answers.

| Option | Outcome |
|---|---|
| Say that such a member counts as restarted | The tester's proposal, and a weaker promise |
| Join on two answers | Unsafe for a member that has restarted: the model's case `two answers are taken` |
| **Use what e knows: that it has promised the new history nothing** | Kept |

Three answers exist to cover a member's forgotten votes. A process that was running in an ancestor has none: once three have taken a descendant's offer, nobody can enter the ancestor, so nobody there has been in the descendant.
Such a member is to Raft just one that has been slow. It needs proof that three took the offer, which a committed entry gives, and it must know its past from memory, since a disk may be old.

The model was extended first. It has 1,089,779 states and is sound. It fails if any later history is followed, and if a disk may say which one was left. It has two histories; for more, the first step back into
an earlier one is the one that cannot happen, which is argued and simulated but not searched.

**What stays.** If the new history was seeded from backups older than e's, it is no descendant, and e needs three answers.

**Cost.** No packet changes. A member answers each status from an ancestor with some 50 bytes, until that member has left.

**Test:** `TestAMemberThatMissedAFoundingCountsBesideTwoOthers`, which also demands that a member that has restarted waits.
