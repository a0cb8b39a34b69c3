# New pairs kept a site that was losing its links

Found by a developer, in [the study of two standbys](../two-standbys.md#what-one-standby-does-today).

With site a cut from c and e, 4 of 12 new pairs kept a store at a. Nothing counted against a site until it was joined to no quorum.

A store whose site is cut from two live sites now costs more in a plan, though less than a snapshot does. No new pair keeps a in `TestANewPairLeavesOutASiteWithTwoLinksCut`.

## Pairs chosen at the first cut

`TestNineOneWayCutsStrandNoCellThatHadAMemberElsewhere` still failed. A site's first cut blames neither end, so a pair chosen then can keep the wrong one. In all five seeds it was the cell that went from a and c to a and d.

| Option | Outcome |
|---|---|
| Move every pair off a site with two cuts | Rejected by argument: it pauses cells that work, and failback would bring them back |
| Leave a site as soon as it is joined to no quorum | Rejected by the trace: that comes at the third cut, too late to be sure of the link to c, which has the only other whole copy |
| **Choose again only where a cut has parted the cell's own pair** | Built. That cut also bars the failback, so the move is not undone |

Once the end that was kept has a second cut, the cell moves, if a pair exists that has whole copies and no such site. The test passes. Its seeds still close 1 to 6 of 60 cells, which all began on a and d.

A first version took any cut for the one that had parted the pair. It then also fired in the instant before a lost site was found dead, as the trace `pile_up` showed. The cut must now have lasted 250 ms.

**Cost.** Such a cell pauses once more, though the site may lose no further link.
