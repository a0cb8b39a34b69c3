# `backup start` and `stop` misjudged their own failures

| What happened | Cause | Fix |
|---|---|---|
| With the members back on old folders, a failed `start` deleted cuts within `--retain` | It put the last setting back with the present time, so a forgotten 10 s overruled the archive's record of 168 h | The setting goes back with its own time |
| A `start` in the same place with a shorter `--retain` kept that, though it failed | Only a change of place was undone | A shorter retention is undone too |
| `stop` exited with 0 without its last cut | It only warned | It fails and leaves the backup on, unless given `--force` |
| On full cores, `start` said that a sound folder did not work | See below | Only an error of a call to the archive counts against the place |

To put back the longer of the last setting and the archive's was rejected: it needs the old place to answer just then, and would still have cleared `backup_damaged`, as any new setting does.

**The busy cluster** was seen twice, with no script, so the cause is from reading. A store reported three things as "cannot use the archive": the archive's errors, its own, such as a copy that gives no view,
and any round that took over 10 s, most of which can be waiting for its own workers. The last two are now *delays*, which `status` shows and `start` waits out. A longer patience would only have moved the limit.
The cost is that `start` gives up on a place that hangs after a call's limit of 60 s, where it took about 15.

**Tests.** `TestCommandsThatFailLeaveTheBackupAsItWas`, `TestBusyStoreDoesNotBlameTheArchive`.
