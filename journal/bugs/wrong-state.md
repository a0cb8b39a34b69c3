# A state gone wrong under good checksums could still spread

**Found** among the gaps that `follower-check.md` left open. Each shows in `internal/store/replica/wrongstate_test.go`, where a home's value is changed behind its back.

| Gap | Cause | Fix |
|---|---|---|
| A write in doubt at a seal was committed unchecked | The next standby may not refuse an earlier pair's entry, which could be committed | The old home knows how far it committed. As log source it drops the rest, whose callers were told `outcome_unknown`. Their repeats are checked like any write |
| A spare copied from the wrong home outvoted the sound standby | A vote did not say where its state came from | A spare remembers whose snapshot it installed, and casts no vote for that store. It may still vote against it |
| Stopping one of a disputed pair made the other's state the truth | The controller saw only a dead store | It leaves the cell closed until that store returns, is emptied or is retired |
| Restarting one of them reopened the cell for reads | A dispute ended with the term | The other remembers the key. As home it appends an entry that only reads it, and opens once that commits |

Checking entries in doubt at the next standby was the other way to close the first gap. A refusal would then come in the middle of a plan, when no spare follows the log and nothing can vote. Dropping needs no new rule:
the model already let a home treat any uncommitted entry as refused. It now also does so when another store is the next home.

**Cost.** A write that is in flight at a switch is run again instead of replayed. A wrong standby whose spare was copied from the home waits for an operator, where it used to be outvoted.
A disputed cell is not failed over. Nothing on a request's path, on disk or on the wire changed.

## What it left

Restarts are taken up in `dispute-forgotten.md`, and reads in `wrong-state-is-read.md`.

A write that was in doubt when both of the pair restarted is in `unchecked-write-in-doubt.md`.

## What that left open

The check needs a standby with a state of its own. If the standby is lost before a sweep has met the wrong value, and the spare cannot step in, the next has only a tail and checks nothing. It then copies the home's state, and agrees with it.
In both cases a write that rests on the wrong value is acknowledged, and no dispute follows. This was shown on the replica's rig, and not on processes.

Waiting for the fill would make an outage depend on the cell's size, and would not help once the state is copied. [Digests in the log](../integrity.md) closed it, and replaced the sweep and the vote.

`TestANewStandbyWithNoStateOfItsOwnRefusesAWrongWrite` shows it. `TestANewStandbyWithItsOwnStateRefusesAWrongWrite` is its control.
