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

## An old disk, beside a missing store and two emptied members

The first fix left this shape, which the simulator then showed. One of the new pair returns on an *old* copy of its folder, the other is out of reach, and the members have lost even the plan. The cell leapt without the failover.

An old folder looks like one that was switched off. But the members can see their own loss: three sound logs hold all that was committed, and they had two. Such a founding is now *thin*. Until its cells have leapt,
a store whose process the surviving records do not name counts as blank (`restarted-is-missing`), so a missing store is waited for.
The fact is in the history's id, which every log and packet has already, and then in the state. So it outlasts a second founding, in which the emptied members have the first one's seed.

[Every founding now does so](../unproven-foundings.md). With `-unattended` the model assumes nothing. Without the rule it loses an entry in 6 steps; with it, it has no violation in 4,177,597 states from the opening `copied-promoted`.
**A wrong guess:** the opening `promoted` showed no loss even without the rule, since every old disk that it allows was copied after the plan.

| Option, argued and not built | Why not |
|---|---|
| Count restarted stores as blank at every founding | After a power cut of the whole cluster, one dead site would keep every cell closed |
| Decide for each cell, by whether its pair has run on | The old disk may also have forgotten a reservation, which is every cell's |
| Look for the process in the records that are still unconfirmed | The first cells to leap would take the proof away from the rest |

**Cost.** After a founding with fewer than three logs, a restarted store, or one that is in no pair, and a missing store at another site stop all moves until that returns or is retired. A leader of 7952cbfe does not know the rule.

**Tests.** `TestAFailoverOutlastsAnOldDiskBesideAMissingStoreAndTwoEmptiedMembers`, `TestTwoEmptiedMembersWaitForNoMissingStoreBesideStoresThatHaveRunOn` and `TestAPowerCutBesideALostSiteWaitsForThatOrAnOperator`.

## Faults that the guarantees cover, and the models left out

| Fault | Now |
|---|---|
| A bad disk just after a promotion, and a leap | In the model and the simulator |
| An old disk, emptied members and a missing store | In the model, and in one script of the simulator. Its seeds put no store on an old disk while they restore members |
| A log that loses records, or a stretch of changes | In the model, with `-holes`. It [was a loss](damaged-log-hides-failover.md). The simulator does not join such damage with a leap |
| A new machine while the old one runs | In the model as a report, with `-twins`, and in one script of the simulator. It [was a loss](force-after-replace-two-homes.md). Neither lets both machines take part in plans |
| Damage together with leaps or cuts | In the model's walks. They showed a torn cut that was the model's own error: it let a copy that had stood down take a snapshot from before its lost state, which `install` refuses |
| Damage that lies unnoticed on several copies | In no model: each allows one bad disk at a time |
| Nodes of two releases | In no model |

One case stays an assumption of the guarantees: a store on an old folder, members on *old* folders too, and a missing site. Nothing in reach then differs from a power cut.
