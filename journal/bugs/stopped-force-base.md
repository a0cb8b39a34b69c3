# A stopped force left its own base in the record

A forced plan set the record's base to what its next home had applied, so that its standby could start a tail there. But the base is also the floor of the old pair, and `stop` had nothing to put back.

| Found by | How it showed |
|---|---|
| An independent tester of the stores | Too high. The force went towards a copy of another branch. Both of the pair then restarted on their own disks, and stayed closed: "position 23 was committed", though their logs had only ever reached 5 |
| A reader of the first fix, and then shown in a trace | Too low. The force went towards a stale spare. The members restarted, and so forgot what they had heard. Both of the pair returned on old disks, and served without a write that the record had once known of |

A change of leader alone does not show the second, as was guessed: every member hears the stores.

**Fix.** A force leaves the base alone until it is promoted, and then moves it to the last entry that it kept. Under a forced plan the next home starts its standby's tail at what it has applied, which needs no field of the record,
and no copy trims while a force stands. A forced plan may overwrite the only log that shows the floor, so the base first rises to the floor, if the pair has served.

| Option | Verdict |
|---|---|
| Lower the base to the pair's marker at a `stop` | The first fix. It cured only the first row |
| Keep the old base in a new field | Members of ee73f9b could not read the record |
| Start the forced tail at `Kept` | A failed plan would leave a standby whose log seems to end there, with no entry in it |

**Cost.** None on the request path, and no format changed. If a force of an earlier release is stopped, its base stays. **Tests:** the last two cases of the trace `floor`, which reopen without the fix, and `TestStoppedForceLeavesNoFloorFromAnotherBranch`.
