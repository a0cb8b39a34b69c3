# A promotion that one store knew was lost with its disk

Found by an independent tester of failovers, on 7952cbfe.

## How it showed

Three sites. A cell failed over from the pair a, b to a, c. Site c was cut off before its store heard of the promotion, and a lost its disks, two members' among them.
The controller was founded anew, and reopened the cell on b's log. Up to 25 acknowledged deposits were gone, though c still had them, and `verify` said `sound`. The rerun before the fix lost 24 of 103.

## Cause

A leap rests on this: a pair acts only on a record that two sites have on disk. Early writes broke it. The next standby answered for them in the plan's epoch, and the home
committed them as soon as it alone had the promotion. It committed its marker so too. With that disk empty, every store had reported and none knew of the promotion, so b still counted as verified.

The model allowed no leap after a bad disk unless a store still had the latest record. The simulator spoilt no store's disk in a run that restored members.

## Fix

- `promotion-on-both`: a home commits nothing until its standby has answered with the promotion on its disk. The standby says so unasked, in the new `Ack.Opened`.
- `leap-boot`: a store that has restarted cannot show that it never had a plan's marker. So its partner is waited for, and halted.

Without its assumption the model lost a committed entry in 4 steps. It then showed that the first rule is not enough: the standby gives its word and loses its disk, the members leap, and the late promotion reaches a home that nobody has halted.
A third trace was the model's own error. It let a standby's report make a cell `serving`, where the code takes only the home's. With both rules, `-leaps 1 -writes 0 -from promoted -disks 1 -old` has no violation in 9,305,459 states.
On sound disks a halt of either store now stops a lost promotion, so `leap-waits` is needed only beside a bad disk, and is tested there.

| Option, argued and not built | Why not |
|---|---|
| Unverify the old pair at such a leap, and take the latest log | The record would have to name the lost plan's stores until they report, and the rule that leaps rest on would still be false |
| Take the plan for promoted | Nothing shows that the old lease had run out, or that the home had synced its marker |
| Wait for the answer to the home's first probe | A whole round trip more in each outage. It is what happens beside a standby of 7952cbfe, so nodes can be upgraded one by one |

## Cost

The first writes after a move wait for the standby's sync of the record, and one trip from it to the home. An `Ack` has one more byte.
A cell that was in mid-move when most members and one of its next pair restarted waits for the other of that pair.

## Tests

The traces `early-writes` and `early-overtaken`, the model's `TestEachRuleIsNeeded`, and the simulator's `TestLostPromotions`, whose seed 71000000000023 loses a write under the mutant `promotion-on-both`.
In seven shapes of the tester's case, the home now acknowledges nothing while it alone knows of the promotion.

## What is left

One of the new pair returns on an *old* copy of its folder, the other is out of reach, and the members have lost even the plan. Nothing in reach then knows of the failover, and the cell leaps without it.
The model still assumes this away (`assumedKnown`). `TestAFailoverOutlastsAnOldDiskBesideAMissingStoreAndTwoEmptiedMembers` shows the loss in the simulator, and is expected to fail.
A cure to try: after a founding in which fewer than three members had logs, count a restarted store as blank.

A store whose damaged log has lost its records may do the same, since it keeps its reservation and so does not count as blank; the model's damage keeps the record. That has not been run.
