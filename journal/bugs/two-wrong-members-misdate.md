# Two members with wrong clocks misdate entries while a third is down

**Found by** an independent tester, a model.

**How it showed.** After a power cut on three sites, one site's two members and its store came back 30 days fast, and a member elsewhere stayed down. That store dated its writes 30 days ahead, in 22 of 64 accounts, so their statements left those out. `status` said that the store used the cluster's time. With the fifth member up, nothing was misdated.

**Cause.** Two against two is no quorum. `Estimator.begin` then has a store take the median of the members' clocks and its own, so its own breaks the tie. The leader takes the earlier of the two times.

## Still open

The likely fix is for the leader to break the tie, by the stores of all sites, and for stores to follow it. Or a store could refuse writes until there is a time.

`TestAStoresWrongClockBreaksNoTieBetweenMembers` is expected to fail.
