# Any rollout under way can hold up a founding

**Found by** an independent tester of [the fix that caused it](retired-site-vouches-for-new-store.md).

**How it showed.** A file that only added a gateway had reached site e. That site died, and two other members restarted. 103 cells waited until the file was copied by hand. Before the fix they reopened in 5 s.

**Cause.** Members that have heard of a later file leap only with every store. What they hear does not say whether it lists other stores.

| Option | Verdict |
|---|---|
| Undo that fix | It would bring back a loss of writes, which is worse. |
| A new field in the signed list of revocations | Not built. Nodes of the last release must go on reading that list. |
| Mark the id of a revision that adds a store | Built first. An earlier release's `init` marks nothing, so its new stores would have gone unheeded. So would a store's new machine. |
| Mark the id of one that does not | Chosen. What is not known counts as a new store. |

**Fix.** `init` ends a revision's id with `-0` if every store was listed before, and none is moved or revoked. Members wait only if they have heard of a later revision without that mark.

**Cost.** None. A file that does add a store still holds a founding up while a store is silent, until one member has it. The guarantees now say so.

**Tests.** `TestARolloutOfNoNewStoreHoldsUpNoFounding`. As an expected failure it set `Topology.Superseded` by hand, and so contradicted `TestMembersThatHaveHeardOfALaterFileLeapOnlyWithEveryStore`. It now checks that flag after real runs of `init`.

## A store had the file

An independent tester of that fix gave the later file to a store, and every cell waited again. A store's beat has only the revision's number, and any higher one counted.

Members now pass over the revisions that a signed list shows to have the mark. A field in the beat would also do, but the list already reaches them. Members with no records keep the old rule, since a first placement needs the newest regions. `TestAStoresLaterFileHoldsUpALeapOnlyIfItMayListANewStore` shows both sides.

## The wait that stays

A file with a new store has reached no member, and a store is silent. Or it reached them all, the new store paired with the silent one, and the members went back to old folders and files. They hear the same in both runs, and `spec/founding/newstore.go` loses writes if they leap in the second.

Members could fetch the file from the node that has it, if the whole were signed. [They now do](../roster.md), and the mark has gone. `TestAFileThatNoMemberEverHadHoldsUpNoFounding` passes, on real processes.
