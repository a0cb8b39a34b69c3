# Blank stores were taken as proof of a new cluster

**Found by** an independent tester of the operator's tools, on ee73f9b.

**How it showed.** The members' disks were lost, six of eleven stores were new, and the old five started over 10 s late. The members founded an empty cluster. After `recover`, over 40 of 100 accounts had lost their deposit, and `verify` said `sound`.

**Cause.** The first boot went by a majority of stores, though a blank store's word proves nothing.

**Fix.** It now needs what a leap needs: every store outside one site. Each write is at two sites, so one of those would know of it. Waiting for every store was rejected, since one dead machine would keep a new cluster from starting,
and the case that it adds has already lost every disk at four sites.

**Test.** The last case of the trace `first_boot`.
