# New pairs kept a site that was losing its links

Found by a developer, in [the study of two standbys](../two-standbys.md#what-one-standby-does-today).

With site a cut from c and e, 4 of 12 new pairs kept a store at a. Nothing counted against a site until it was joined to no quorum.

A store whose site is cut from two live sites now costs more in a plan, though less than a snapshot does. No new pair keeps a in `TestANewPairLeavesOutASiteWithTwoLinksCut`.

## What is left

`TestNineOneWayCutsStrandNoCellThatHadAMemberElsewhere` still fails. Its five seeds close 1 to 6 of 60 cells, against 4 to 7 before. In each, one of them began with a member at a surviving site, against one or two.
A site's first cut blames neither end, so a pair chosen then can keep the wrong one. Moving such pairs again at the second cut is the next idea. It was not tried.
