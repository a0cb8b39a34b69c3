# What may delete a cut

Two losses had one shape: expiry believed something that it could not check.

| What it believed | Loss |
|---|---|
| The wall clocks, if the leader's and the newest cut's agreed | All nodes were four days fast for 20 s. With `--retain 150s`, a cut of 35 s ago was gone, and `backup status` passed. |
| The setting in the members' folders, unless the archive had a mark of its end | The archive was out of reach as it ended, the members went back to older folders, and they pruned it. [Five rounds of fixes](bugs/ended-archive-reopened.md) had made the mark surer, and could not make it sure. |

## One design for both was not enough

The first idea was one clock: the time that the archive records as having passed while cuts were made. That cures the first loss. It only delays the second, since members on old folders do make cuts, and after one retention the ended archive's are gone all the same.
The two runs that matter, a power cut and a going back past a `stop` that never reached the archive, leave the same folders and the same archive. No measure of age tells them apart. So there are two small rules.

## The clock is the cut's number

| Option | Verdict |
|---|---|
| Compare each gap between cuts with the monotonic clock | Needs a rule for restarts, and leaves cuts that are dated in the future to pin the log until then. |
| The cluster's time of day | It follows a quorum of members, so it is wrong when they are, as at a start. |
| A field of elapsed time in each manifest | Sound, but expiry sorts by names, old archives lack it, and it must pass from leader to leader. |
| Both the number and the wall clock must call a cut old | Dropped. A clock that sticks would then stop expiry in silence. |
| **The number alone** | Chosen. It is in every name of every release's archive, and already passes between leaders. |

Leaders raised the number once a second, and sooner when a cell had a new home. That early cut is gone, so the number is a lower bound on real time, but for one at each election. The cost is up to 0.75 s more in the backup's age after a move.
That bound failed in [two cases](bugs/quick-cuts-expire-early.md), so the dates may now lower each gap between two cuts.
A number stands still while there is no leader or no backup, which only keeps cuts longer. It goes on through an outage of the storage, as real time does.

The age of a snapshot, and the sound cuts that a check may rest on, count in numbers too. Otherwise a snapshot dated four days ahead would have pinned the log for as long. A setting is dated after the one before it, and damage after its setting: under a setting from a fast clock, a shorter retention was ignored and damage was not shown.

## The consent is the operator's, for one history

Members that go back to older folders have restarted, and so have [founded a new history](histories.md). The archive has one small object with the id of the history in which `backup start` was last asked for. Only a leader of that one removes anything.
After any founding, cuts go on and none expires. Once one is due, `status` has `backup_unexpired` with the remedy, and the alert for findings follows.

The earlier entry rejected this, for fear of an archive that grows after an ordinary fault. That was the wrong weight: growth costs money and is announced, and a deleted backup is gone.

| Option | Verdict |
|---|---|
| Hold expiry only if the newest cut is some minutes old | The failing test has a gap of 2 s. |
| Take a setting that the archive has not seen for the operator's word | Needs no hook, but a setting that never reached the archive can come from an old folder too. |
| The history in the setting, in Raft | Neat, but a change of format that would protect nothing until an upgrade is finalized. |
| Keep the cuts from before the founding, and let later ones expire | Would bound the growth with no operator. But removal goes by one floor for each cell, and would need ranges. Not built. |
| **The leader that commits the request writes its history** | Chosen. If it is deposed first, the finding stays and the operator asks again. |

An archive with no consent at all, being new or of an earlier release, takes the first leader's. So an upgrade needs no step. Earlier releases' marks of an end are still honoured.

The marks, the list of places that could not be marked, the trial period and the command's undoing of a mark are deleted. With the new rules that is 163 fewer lines.

## On real processes

Eleven nodes at three sites, one run each.

| Case | b12e7723 | Now |
|---|---|---|
| All clocks four days fast for 20 s, `--retain 150s` | a cut of 35 s ago is gone | kept |
| `--retain 15s`, first started under fast clocks. Then 20 s each with one site fast, all fast, and all slow | not run | 30 to 32 s of cuts throughout, which is the retention and its grace |
| `stop --force` with the folder away, and then all folders go back | the known bug | 16 of 16 cuts kept 40 s later at `--retain 10s`, with the finding. They expire after `backup start` |

## What is left

- A leader on b12e7723 follows its own rules, and members that are put back with their memory keep their history. For those, the command now [marks the end](bugs/ended-archive-expires-under-resumed-members.md) if it can reach the archive.
- `--at` goes by the cuts' dates, so cuts that were misdated are found under the wrong time. The check of kept cuts goes by them too, and passes over those dated too early.

**Tests:** `TestAWrongWallClockNeitherHastensNorDelaysExpiry`, `TestCutNumbersDoNotOutrunTimeWhileCellsMove`, those of `ending_test.go`, and on processes `TestAStartLetsCutsExpireAfterAllMembersHaveRestarted`.
