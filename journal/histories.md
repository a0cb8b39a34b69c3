# Histories: no member trusts its disk

## The problem

ee73f9b let members return on old folders by a rule for each case: vouches, eras, a fork check and leaps by the clock ([the earlier account](controller-restart.md)). An independent tester of the controller
then lost an acknowledged deposit in five ways on the unchanged programs: [one old member](bugs/one-old-member.md), [a stale fifth](bugs/stale-fifth-member.md), [an abandoned fifth](bugs/abandoned-fifth-member.md),
[a store added again](bugs/readded-store.md) and [an old configuration](bugs/old-configuration-hides-a-store.md). They had three causes. A log had no identity, so unrelated terms were compared.
One member's word ended the doubt. And the list of stores to ask came from the doubted log.

## The design

The tester proposed that a history live only in the memory of a running quorum, and that disks merely seed the next. That was built (`internal/controller/consensus`), with these changes.

| Proposed | Built | Why |
|---|---|---|
| Running members accept an offer, and the history starts once four have saved it | Only booting members take an offer, and each starts at once. A running member with no quorum boots again | Leaving is then just a restart, so its timer has no bearing on safety. A booting member's log stands still, so the seed cannot miss a late commit. No second round is needed: three takers were all booting at the moment of the offer, which ends every earlier history |
| Choose the seed by descent, else by the id on most disks | Choose the log that holds the most members' committed prefixes, then by Raft's order | An offer that nobody takes leaves a "descendant" on one disk, which may lack later commits. With sound disks Raft's order is right, and this rule reduces to it |
| A list of doubted stores in the snapshot, and a command that marks the records | The machine is told to doubt where the log passes from one history to the next; a doubted retirement is another mode | Commands and snapshots keep their layout, so members of ee73f9b run beside new ones |
| Leave the clock's leap | [A leap reserved at the stores](bugs/leap-on-a-wrong-clock.md) | It needs no clock, and also proves that a store's report is later than the founding |
| A member on an old file must not lead | It leads if no better can, and leaves alone only what it does not know | Every rollout passes through that state, and a failover must not wait for it |

A joining member ignores its own disk altogether. The member's folder went to version 2, for the list of histories.

## What was guessed wrong

- The founding step was argued on paper, built, and only then modelled. The model (`spec/founding`) agreed: 143,924 states at the time, with answers and offers delayed without bound. Each of three rules, taken out, breaks it.
  Three histories without symmetry did not finish in 100 s; two are enough for a rule about pairs.
- A booting member seemed to need no new token when it answers a hello, having promised nothing. It does: it may join on answers that it already holds, and then complete a quorum with the other's dead life.
- The seed's support is counted by commit indexes, which were saved only with the next entry. On the real programs, two members that had been cut off just after a founding therefore supported both logs, and the old folder won by its term.
  The cells waited for `recover`, so nothing was lost. A history's first commit is now synced.
- The first version sent whole logs in every answer and offer, and needed four booting members. That was safe, and [could stay stuck for ever](bugs/members-never-found.md). It also [vouched for the previous release's members](bugs/upgraded-member-vouches.md).
- The model left disks out, so it could not show that [a seed may rest on old answers](bugs/founding-on-old-answers.md). The simulator did.
- The first boot kept its old rule of a majority of stores. A tester [lost data through it](bugs/blank-stores-found-a-cluster.md) within the hour.

## Evidence

One simulator family, `TestRestoredMembers`, replaced two. On the rules of ee73f9b it fails 15 of its first 600 seeds, 7 with two records in one epoch and 8 with an entry applied before it was committed.
That run left out the checks on events, which need a history's id.
As first written the family was too stormy: few failovers got as far as a write, and it missed three planted bugs in 150 seeds. Most seeds are now calm between restores, and one fault aims at a store that joins.
It then found a lost write at its 1st seed with two sites allowed to be missing, at its 67th with retirements trusted, and at its 305th with stores' later configurations ignored. Only a directed test catches a missing halt.
 [Results](results-to-37f6551.md#the-simulator-and-drills) has the runs on the new rules.
Events are now compared within each history, with no member excused, and each history's epochs must pass all of the last one's. In 600 seeds the route check sees 25,996 routes sent in doubt.

Seeds 6000001710717, 6000034220068 and 6000034180113 now belong to that family, and so take other courses. Their old ones are held by `TestALongerLineageDoesNotBringBackAnAbandonedLog`,
`TestTheFifthMemberGivesUpTheLogThatFourBackupsLack` and `TestFourBackupsTakeTheLogOfASlowSurvivor`.

## Cost

- A restart of three or four members, or of two while one is lost, now has every cell confirmed. The members that lived through it join after 1 s. In the members' test rig all cells serve again within 2 s of a restart of four or five, and 3 s of one of three.
- A retired store that `cluster.yaml` still lists counts as missing then. With a site lost too, cells wait until an operator repeats the retirement.
- A rolling restart, and one lost disk, cause the same one election as before. The member itself joins one round trip later, and writes its log once more at the start.

Three tests that demanded no doubt after a restart of four, or the fifth member's exit, were wrong for this design. They now demand the doubt, and that the fifth gives up its log.

## What cannot be made safe

A failover is known to the members and to at least two stores, at two sites. If the members go back to backups, one of those stores is missing, and the other's disk is spoilt or an operator retires it,
nothing that the cluster can reach differs from a run in which the failover never happened. It would have to wait for every missing site after every restart of most members, which would stop a fifth of the cells when a power cut also destroys a site.
The guarantees list this as an assumption. A process resumed from a snapshot of its memory is the other.
