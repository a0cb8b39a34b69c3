# A restart made a dispute, or a clone, forget itself

**Found** in a review of [the earlier fix](wrong-state.md), which kept all that it knew in memory. Each case is a test in `internal/store/replica/wrongstate_test.go`.

| How it showed | Cause |
|---|---|
| Both of a disputed pair restarted, and the wrong balance reached every copy | The home's log was the later one, and it no longer knew that its last entry had been refused |
| The home was outvoted, the standby restarted, and the same happened | The spare is sent entries unchecked. Its log, with the refused entry, was then the latest |
| A spare that had been copied from a wrong home restarted, and the sound standby was discarded | It forgot where its state came from |
| The same with no restart, if the home was a copy of the spare, or the spare a copy of a copy | Only one step of that history was known, and only to the spare. A planned move makes the first of these |

## A dispute is on disk

A home that hears of a refusal commits nothing from that entry on, for the rest of its term. That is a fact which no crash undoes, so every copy that hears of it saves the term and the position. As log source it
drops those entries, unless a later pair has been promoted. A standby's own refusal is not enough: if the home never hears it, the standby may take the entry in a later epoch. The model has the rule as `dispute-closes`.

## A vote weighs lineages

| Option | Verdict |
|---|---|
| Save the one store that the spare was copied from | Misses the last row above |
| Keep the set of all sources, and count a vote only between copies with none in common | After a few outages all three share sources, and every dispute waits for an operator |
| Keep only the position of the last copying | Cannot tell a standby that was copied from the home from one that was copied from elsewhere |
| **Keep each copying's store and position, and compare when the three parted** | Chosen |

If the two that agree were the last to part, one error before that explains all three values, and so does one error in the third. Otherwise only the second does. So the home now judges, from the lineage that comes with each reading.

I first took a difference for a copy of its source. It is checked against sums of the log's changes, so it brings none of the source's errors and keeps the asker's own. It leaves the lineage as it was.

## Where

A file for each cell, written only at a dispute or a whole snapshot. An operation in the write-ahead log would have raised the folder's version, been lost with a damaged log, and needed a sync before each install anyway.
The lineage is saved before the snapshot is installed. Earlier releases ignore the file, and states that they copied count as originals.

**Cost.** Two more syncs when a whole snapshot is installed. `Reading` and `SnapshotPart` each gain a field. More disputes than before wait for an operator, where the vote could have been wrong. Nothing on a request's path.

## The controller forgot too

It knew of a dispute only from the acting home's report. A restart of either store ends that term. If the sound one was then lost before the next had begun, the cell was paired with a copy of the wrong one,
and an acknowledged deposit was gone: three of the four seeds of `TestADisputantThatIsLostBetweenTermsIsWaitedFor`. Members that restarted while the home was down knew as little.

Each copy now reports a dispute that it has on disk, until a later pair is promoted. While one of the pair does, the next pair must be the same two, unless either has been outvoted, emptied or retired.
The spare could have stood in, but then no third copy would be left to vote. `Report` gains a field.
