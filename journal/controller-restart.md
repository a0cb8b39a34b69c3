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
3. An unconfirmed cell is sealed 2^20 epochs higher once every store outside one site has reported, and none knows a later epoch. If one does,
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

## Not covered

- A fifth member that was cut off *after* the four backups were taken, and answers their boots. That looks just like a restart of four on their own disks, which must wait for nothing. So restart the fifth too.
- A backup that holds a proposal which was never committed, and which a later leader replaced. The restored members commit it ahead of the mark, so one epoch gets two records. That needs a backup taken
  during a change of leader, and applies to five backups as to four. Seed 6000000700187 shows it on 47cca12, and was 1 of 3,000. The entry cannot be dropped, since on sound disks it may have been committed.
  Keeping such records from the stores until the leap should cure it, and is not built.
- Four backups from before an earlier era, with the fifth out of reach: both branches can then be in one era.
- A store that the backup calls retired, and that was added again later.
- Two restores of one backup, if only a missing site saw the first leap: both leap to the same epoch.
