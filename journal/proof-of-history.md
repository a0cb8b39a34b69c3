# Proof of history

Nine bugs in the places of cold history had two causes. `status` added up what stores said was missing, so silence was an all-clear. And three pieces of code put volumes in places, each with its own gates and its own record: the fill, the mender, and each restored copy's fetcher.

## Homes say what they have proven

A cell's home reports, for its epoch, which places answer and have given back every volume. The leader counts only that word, and only while every live store reports the same list of places. `history_filling` names the rest. `apply` and `init` take a place from a cell only if one that stays is proven, and the leader checks that again as it commits.

| Option | Verdict |
|---|---|
| Count closed and borrowing cells as unfilled too | One more rule for each case. The gap between two homes' reports would stay |
| Let every copy prove the places | A spare can lag by any number of volumes, and all three would poll the marks |
| Keep the proof in the controller's log | An entry for each volume, and it would outlive a loss |
| Tie the proof to the configuration's revision | Every new token would end it. It is tied to a digest of the places |
| Demand that every place which stays is proven | A dead place could not be replaced in one step |
| **The home's word, with its epoch** | Built |

The [model](../spec/README.md#going-cold) needs two rules that no script showed. A home may have named a volume that it has not applied, so it proves nothing until it has applied all that its log had when it heard of the places. And a store with the old list could become the home just after the proof.

## One loop

`cold.Config.HoldVolume` reads a volume from each place, and writes whatever one cannot give back, from any source: another place, the copy's folder, the origin or the running backup. It answers for each place alone. `internal/store/history` runs it for a volume that is unproven, suspected, or due for its routine audit. Four fills, four repairs and one routine audit run at once.

What it finds is written in the place: marks, a list of what the place lacks, and how far the routine audits have come. A store's folder would not have followed a move. A restored copy no longer fills places. It waits for the marks, and then drops what it kept.

Gone are `borrows`, the `anyDown` gates, the receipts in places, and the second pair of audit calls.

## What a tester found in it

A tester, which was a model, lost rows in four ways on the first version.

| Find | Fix | Test |
|---|---|---|
| A half-deleted place was added again, and its last mark proved it | A new home also looks for each marked volume's manifest, at one call each. A nonce in the configuration would be exact, but is a new format | `TestAHalfDeletedPlaceThatIsAddedAgainIsFilled` |
| A place had lost many parts, and was proven again once one was repaired | A loss that the home meets has all that cell's volumes audited. Other cells wait for their turn | `TestOneLossHasAllTheCellsVolumesAudited` |
| A store that was not the home knew of a loss, and the place took no note | Every store reports its open repairs, and the leader takes those places out of the proof | `TestAStandbyReportsALossThatItCannotRepair` |
| With `--unchecked`, all places were replaced as the first volume was named, and the command went round the leader's refusal | One place must stay even if nothing is cold, and only a leader passes a removal | `TestAPlaceGoesOnlyOnTheWordOfEveryHome` |

## Costs

- `history_filling` also shows for some seconds after any move, for as long as a place is down, and during an upgrade from 068a7675. So `CellgateHistoryMended` no longer waits for it to end, and a fill is no longer counted as a repair.
- `history_borrowed` also shows, in any cluster, while a live store has not reported or a cell's pair has no whole copy. The members do not know whether there was a restore.
- A report grows by about 6 bytes for each home. A place gains a few small objects for each cell in each interval of the audits.
- After the upgrade no audit has a note, so each volume is read once, at the routine pace. A restored cluster's marks have new names, so it is audited at the pace of a fill.

The drill `cold-history` has `local` at a second, and on a busy machine the routine audits fell behind its builds. The first guess was the note after each audit, which is a synced write. With one note for a cell's overdue audits, the repairs still took 135 s, against 11 s before the change. Stack dumps showed the time in the rests, which are 19 times an audit's wall time, and an audit now has six reads for four. So audits that are a whole interval late now rest only as long as they work.

## Limits

- A proof is as old as the last audit. Rot that no read has met is found within `local`, or by `verify --all`. An emptied place is found within 10 s, by a mark that has gone.
- A store that is down during both changes is trusted to take the new list as it connects, before it builds a volume. The model has every store report.
- Marks outlive a place's time out of the list. If it comes back half deleted, a volume is audited only if its manifest or a neighbour's has gone.
- A place that takes no writes cannot keep the note of its own loss. After a restart that shows again only at the next read or audit.
