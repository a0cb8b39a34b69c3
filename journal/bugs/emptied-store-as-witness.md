# An emptied store counted as a witness of the last leap

**Found by** `spec/founding/leap.go`, once it ran on three sites. It was first listed as a limit: "an epoch can be used twice".

**Does a promise break?** Yes, the first three. Site c is cut off, and a and b leap, fail a cell over and acknowledge writes. Then b loses its disk, a goes away, c returns, and the members start on old folders.
The emptied b accepts the same epoch again and shows no later record, so c's old pair looks current. The cell reopens without those writes, and two sites have written in one epoch.
Five sites keep the epochs apart, but lose the writes in the same way if the emptied store and the missing one were the pair. The guarantees had that as an assumption.

**Cause.** An empty disk voted. It could not tell "I saw nothing" from "I have forgotten".

**Fix.** A store is *blank* from when its disk is empty until a leader vouches for it, and keeps that on disk. While any store is missing, blank ones count as missing too.
A leader vouches once it doubts no record and the store has saved the records of its pairs. It sends the last leap's reservation with that, also to stores that merely missed the leap.
It first has a majority confirm that it leads, and names the store's boot id. `spec/founding/sites.go` fails without any of the three.

| Option | Why not |
|---|---|
| On three sites, wait for all | Every restart of the members with a site away would stop failovers, with no disk lost |
| Take a store with no copies for blank, and keep nothing on disk | A cut-off home can refill it from an old log |
| Ask only for two sites that are not blank | It keeps epochs apart, but not the lost failover on five sites; and an old configuration may count a site that has left |

These were rejected by argument.

**Cost.** With a site away, a disk emptied and most members restarted, all within a second or so, cells do not move until the site returns or its stores are retired. `status` names both.

**What is left.** A store on an *old* copy of its folder looks just like one that was switched off. With members on old folders too, and the only site that knows better away, nothing in reach differs from a plain power cut, after which the cluster must reopen.
The guarantees keep that assumption.

**Tests.** `TestAnEmptiedStoreIsNoWitnessUntilALeaderHasVouchedForIt`, and the model.
