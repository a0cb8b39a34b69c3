# When all five members restart

## The problem

The boot rule lets a member return on any disk because three others correct it. Five members that go back to one backup agree with each
other, and Raft sees nothing wrong. The only defence was that a leader leaves a cell alone once a store has shown it a later epoch. With
those stores still down, it failed the cell over from the old record: two sites wrote in one epoch, and an acknowledged deposit was lost.

The simulator missed it because `recover` mode only emptied the disks, and an empty controller waits for most stores. The drill
`recover-from-backup` used backups with every store up, so the later epochs were heard within a beat.

## The design

Nothing on five disks can show that they are the newest, so the evidence is kept in memory and in the stores.

1. A member is *vouched for* once its log holds all of a vouched peer's that has lived alongside it. A restart of all five loses that bit.
   A booting member whose three answers lack it waits 300 ms for the fourth, so four backups cannot outvote a survivor that is in reach.
2. A leader without it commits one entry that marks every record unconfirmed. That is safe on any log, so it is then vouched for.
3. An unconfirmed cell is sealed [at least 2^20 epochs higher](#two-leaps-from-one-backup) once every store outside one site has reported, and none knows a later epoch or a [rival](#a-proposal-in-a-backup). If one does,
   the cell waits for `recover`, since operators' settings were lost too and someone should know.

A promotion needs the plan's record on disk at two sites, so one missing site cannot hide one. The exception is a record that is itself
`catching_up`: its promotion may be known only to the missing member of the next pair. That cell waits if the other member has the marker.

## Options

| Option | Why not |
|---|---|
| Keep the doubt in the leader's memory | One cell that must wait would hold up all 256, or the next leader would forget it. |
| Leap at a cell's next move, with no pause now | A missing site's later record could arrive first and seal a serving cell, which then needs an operator. |
| Leap a serving cell without sealing it | A member of its pair may have written a lost plan's marker. Sealing costs one planned move's pause. |
| Wait for every store, as `recover` does | A site lost in the same power cut would stop a fifth of the cells until someone retired its stores. |

These were rejected by argument, and not built.

## What the new mode found

In 1 of the first 500 seeds (5000000000056 at the time) a vouched member restarted, was elected, and proposed a failover before it had applied the
entry that marks the records. Steps were conditional only on the epoch, which that entry does not change. `Apply` now refuses any step
but a leap on an unconfirmed record.

## Cost

With all stores up the cost is one more entry. With a site missing it is 3 s, which a site that has never been heard got already.

The first version had the new leader wait 300 ms for a survivor's word, on every restart of all five. The drill `kill-everything` then had its writes back in 1.3 s,
against 1.0 s for the first release (three runs each, alternating, on a busy machine). Moving the wait into the boot rule, where four answers end it, gave 1.1 to 1.2 s against 1.1 s.

## Four backups and a fifth member

This was first left out as beyond the assumptions. It can give wrong answers, in two ways. Neither the simulator nor a drill had restored fewer than five.

| The fifth member | What happened |
|---|---|
| is ahead, and out of reach while the four boot | They go on, and the Raft log forks, with the same terms on both branches. It returns, and acknowledges places in their log that it has never seen, or brings its own branch back. Members applied different events in 7 of 1,000 `FourRestored` seeds |
| is behind, having been cut off before the backups | It vouches for them, so no record is doubted. That is the state in which the first release lost a deposit, and the drill `four-old-members` reaches it |

The cure (`internal/controller/consensus/fork.go`) reuses the leap. A boot that gets no vouch, and has not seen that all five restarted, raises the Raft term to the next multiple of 2^20: a new *era*.
The four's branch then wins every election and every boot, by Raft's own comparison. A vouch holds only in its era, so whoever leads marks the records. A lone voucher does not count if the other
disks show commits that it lacks. A member whose applied entries its leader contradicts exits, and its next boot takes the others' log.

| Option | Why not |
|---|---|
| Wait for the fifth member | After a power cut that also destroys a site, the controller would never start |
| Demand three vouched answers, which is a proof | A restart of three or four would then wait for the stores, though a member lived through it |
| Distrust a member that has lost sight of most stores | The same, when everything but one member has crashed |
| Boot again inside the process | Events, subscribers and the leader's watches all assume that the state never goes back. An exit needs none of that |

These were rejected by argument. The first version missed that a fifth member which comes to lead still has the stores' reports from before the cut, and would confirm records by them. It now hears them afresh.
The cost is that terms can be large, also after a first boot at which one member is late. With the cure, none of the same 1,000 seeds fails; in them the fifth member exits 288 times.

## A proposal in a backup

A backup taken during a change of leader can hold a proposal that was never committed, and whose epochs the next leader gave to a *rival* record. Restored members commit it ahead of the mark.
It cannot be dropped, since on sound disks it may have been committed. Seed 6000000700187 showed it on 47cca12, 1 of 3,000: the simulator takes its backups at a random moment, and the window is an election long.
It was first written down as an assumption, which was no cure. `TestAProposalInABackupIsNeitherPublishedNorLeaptFrom` now aims at the window, with five backups and with four, and both failed before the change.

There were two faults, and the first guess, to keep such records from the stores until the leap, cures only one.

| Fault | Cure |
|---|---|
| The proposal was published. A store that had seen neither record took it, so one epoch had two. | A record is *in doubt* while it is unconfirmed, or the member has not applied the log that was vouched for. Stores are told of it only once one of them has shown that it holds the very same record. Gateways get the stores' own. |
| The leap started from the proposal. A rival with the same epoch does not look later, so the cell could be sealed on the wrong pair, and lose the other pair's writes. | Members fetch the stores' records, and compare them whole (`failover/rival.go`). A rival counts as a lost record: the cell waits for `recover`, which starts from the rival. |

A step is made from a committed record, so only a cell's latest step can be such a proposal. The state keeps the epoch that this step began in, at the end of the snapshot; a store's record above it that is not the state's is a rival.
With no rival, the leap starts from the state's record, which is then just a late commit. If that record gives up a plan and no store has it, the rival could be a promotion that only a missing member of the plan knows. The cell then waits for that store.

| Option | Why not |
|---|---|
| Always leap from the stores' newest record | On sound members' disks it would forget a promotion that only a spoilt disk and a missing site had |
| Withhold every record in doubt, from gateways too | A gateway that starts meanwhile would get no routes from a member, and cells must serve while they wait |
| Pass the stores' records on to other stores | A lost promotion could reach its pair while the leap seals the old one |
| End the doubt at the vouch | A follower is vouched for once it *holds* the mark, and may yet apply the proposal alone |

These were rejected by argument. An ordinary failover does no more than before, and a restart that a member lived through waits for no store. After all five restart, the leap needs one more exchange with the stores.

The simulator's `two-records` rule looked at every record that a member applied. In the two families that restore backups it now passes over one that the member withholds.
In every family it also checks each record and route that a member sends, which it did not before.

From seed 930001 of each family, 3,000 of `FourRestored` and 1,000 of `Seeds` pass, and 2,999 of 3,000 of `RestoredControllers`. The one failure is the next section's. The first seed no longer reaches its fault, even
without the cure, so the evidence for the cure is the directed tests, which catch five mutants. `old-controller`, `four-old-members` and `kill-everything` pass; the last had its writes back in 1.3 s, in one run on a busy machine.

## Two leaps from one backup

A leap was 2^20 above the highest known epoch. Members on a backup from before an earlier leap know the same epochs, so they took the same one, which a missing site may hold with another record.
`recover` had the same fault. Seed 5000000932572 failed `out-of-order` so on 8565a6e: all five restart, are backed up, leap while every store is down, and are restored 0.1 s later.
It takes two restarts and a narrow window, so only 1 seed in 3,000 found it. `TestASecondLeapFromOneBackupPassesTheFirst` aims at it, and gave 1048581 twice, after a restart and after `recover`.

Both now leap to the leader's wall clock, in microseconds since 2026 (`failover/leap.go`). A cell takes far less than an epoch a microsecond, so a right clock is above every epoch ever used.
A step already carried its records whole, so neither the formats nor `Apply` change.

| Case | Rule |
|---|---|
| The clock is behind a known epoch, or past the year 2168 | It is ignored, and the leap is the old one. No clock takes an epoch past 2^52, which leaves 2^32 leaps below 2^53 |
| The clock is less than 2^20 past a doubted cell's epoch | The leap waits for it, 1.05 s at most. This needs two restarts within that time |
| Other cells have just leapt | They cause no such wait, since they are no longer doubted |

| Option | Why not |
|---|---|
| A random leap | Half of the later leaps would be the lower, and the missing site's record would then displace the live one |
| The greater of the clock and the old leap | Cells leap in several rounds, each 2^20 above the last. That runs ahead of the clock, onto epochs that a backup can repeat |
| Milliseconds, for smaller epochs | 2^20 of them are 17 minutes, too long to wait |
| Add the clock to the known epoch | A few hundred leaps would pass 2^53 |
| The same for Raft's eras | They have the same fault, listed below. But each member picks its era alone as it boots, and those that boot together must pick one. Clocks would give each its own, and void the vouches |

These were rejected by argument. After a leap an epoch takes 7 bytes in messages and logs, where it took 3. The sum of 256 would outgrow a float's integers in 2027, so the gateway's gauge is taken modulo 2^53.

That seed now takes the same course, and its second leap is 2,083,721 above the first. From seed 1710001 of each family, 3,000 of `RestoredControllers` pass, and 2,999 of 3,000 of `FourRestored`.
The one failure is the second case below. The directed tests catch the mutants `leap-clock` and `leap-early`. `old-controller`, `four-old-members`, `recover-from-backup` and `kill-everything` pass;
the last had its writes back in 1.4 s, in one run on a busy machine.

## Three seeds in 100,000

These failed on ccaed39. Each was replayed with every member's terms and events logged, and the rule on events only noted. Each then ran to its end and broke no other rule: no wrong answer, lost write, or second record in an epoch.

| Seed | Cause | On ac69e84 |
|---|---|---|
| 1000034210714, `out-of-order` | The fault of the last section, with empty disks. The members leap while every store is down, and are wiped. `recover` takes 1048581 again. No store had the first leap, and the records were equal | Passes by the same course, with the second leap 4,395,222 higher |
| 6000034180113, `out-of-order` | A false alarm. The fifth member commits a leap just as the four are restored, and they boot from its log. The simulator skipped the fifth's event but noted its record, so it takes the same entry on the others for a second leap | Still fails |
| 6000034220068, `two-records` | One of the four restarts, and its boot hears the fifth, and two others before they commit. It applies the fifth's branch, unvouched and so publishing none of it, and exits on the fork 0.3 s later. The four's branch wins, and `recover` follows. The simulator allows a lost branch only on the fifth | Still fails |

The third is not the case of an earlier era: the backups and the fifth are both of era 0. Such a member's own events show the lost branch until it exits.
The rule was left as it is. To pass the last two it must tell the branches apart by their entries, and not by which member applies them.

## Not covered

- A fifth member that was cut off *after* the four backups were taken, and answers their boots. That looks just like a restart of four on their own disks, which must wait for nothing. So restart the fifth too.
- Four backups from before an earlier era, with the fifth out of reach: both branches can then be in one era, or the fifth's in the later.
  Seed 6000001710717 fails `two-records` so, with the clock's leap and without. The backups are of era 0, and two restarts take the members to era 2. The restored four go on in era 1,
  until the fifth's branch wins and undoes an operator's `stop`. A cure needs eras that do not follow from the disks, and is not built.
- A store that the backup calls retired, and that was added again later.
- A backup from before a leap that no reporting store has seen, when the leader's clock is behind that leap, or behind a known epoch. The second leap can then equal the first or fall below it.
  One leap on a clock that is years fast leaves the cluster so for those years.

All four were later cured by another design, which replaced vouches, eras and the clock: see [histories](histories.md) and [the reserved leap](bugs/leap-on-a-wrong-clock.md).
