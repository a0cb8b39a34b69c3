# A newer file that only a lost site had kept a region closed

**Found by** an independent tester of the fixes to sites and members, on real processes. The fix for [a region moved back](region-undone-by-restored-member.md), f98cfe28, caused it. No release had that.

**How it showed.** A file that only added a gateway had reached site b alone when b was lost. Then c was lost. Of a region's 64 cells, 22 stayed closed, though two of its four sites were up.

**Cause.** The leader knew only a file's revision, and took any later one to bar every site. No living member had that file, so it could yield to none.

| Option | Verdict |
|---|---|
| Forget the revisions of dead nodes | The last to know of a real change may be dead. |
| Send the revision at which the regions last changed | Needs a new key in `cluster.yaml`, and a real change would still bar every site. |
| Send each region's sites with the revision | Chosen. The others were only reasoned about. |

**Fix.** Whole beats and gossip end with the regions' sites. A later file with the same ones raises no doubt. With others, new copies go where both files allow. A node of the last release sends none, and its later file bars every site, as before.

**Cost.** About four bytes for each region in those messages. A rollout that changes no region no longer costs an election.

**Test.** `TestANewerFileAtALostSiteKeepsARegionOnlyFromSitesThatItBars`.
