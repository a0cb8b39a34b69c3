# Cells that wait after the controller was away

Both were known from the guarantees, as exceptions to the 30 s. The simulator now shows each, beside a control that passes.

## A base that the pair has trimmed

**How it showed.** The members and the spare are cut off while the pair writes and trims. The home dies, and the others return. The cell took no write until a whole snapshot had been copied.

**Cause.** Only a home reports a base. The last one heard lay beneath the standby's log, so the next standby could fetch no tail from it.

**Fix.** A cell is isolated with the base at least where the log begins of each of its pair that is up. That entry is committed, and it counts only if the present pair wrote it, so it is a base like any other, and the model's rule is as it was.
The last applied entry was rejected by argument: it is higher than need be, and would put the tail out of a current spare's reach. It costs nothing on the request path.

**Test.** `TestAFailoverAfterMinutesWithNoControllerAwaitsNoSnapshot`.

**If neither of the pair is heard** when the cell is isolated, the plan is made on the old base. So the base may now rise for as long as the record's pair is the last that served, since both of them hold all that it committed.
The record shows that without a new field: a pair that has not served has its marker above the base. A plan whose next home reports that it has trimmed the base is given up for one with a higher base, which costs one more entry in the controller's log.
Letting the store start the tail where its log begins would save that entry, but the record would keep a base that no later standby could use. The model has the wider rule, and its searches and walks pass.
The test is `TestACellIsolatedUnheardAfterMinutesAwaitsNoSnapshot`.

## A planned move that loses the quorum

**How it showed.** The pair seals, three members are lost before `promoted` commits, and the cell is closed until they return, though all its stores are well.

**Cause.** No store can tell a lost quorum from a cut behind which the promotion has been agreed. So it cannot tell which pair the controller will take a log source from.

| Option | Verdict |
|---|---|
| The old pair unseals after a time | Unsafe: a pair without it may have opened |
| Unseal once both pairs agree on disk to refuse the promotion | Rejected by argument: a second agreement on the record, in an epoch that the controller never issues |
| Commit the whole move at once, and let the stores open by themselves | Rejected by argument: the controller would no longer know which pair holds the acknowledged writes, which log sources, the floor and leaps all rest on |
| **Commit on the disks of both pairs until the promotion comes** | Built. It need not be known which pair counts, since both have everything. It is the joint consensus of Raft's changes of membership |

The first guess was that any fix must change the record, so that members of ee73f9b could not run beside it. This one leaves records, the controller's rules and gateways as they were: those already send the next home their requests
early. A store of an earlier release never agrees to a joint commit, so its cells wait as before.

The model came first, and found that the rule for commits is not enough. A log source drops entries that it knows were never committed, and a later plan may now have committed them. So a copy forgets having been home once it takes
another's entries, a pair with a dispute does not serve jointly, and a failed plan's dispute lapses under a later marker. Without each of these the model loses an acknowledged write.
Reads take no lease, which would have to be waited out at stores whose promises the controller does not ask about.

Two more things rested on a plan's committing nothing. The controller took any new entry for progress, and would have kept a plan that it cannot finish. And an old home's [standstill](backup-closed-cell.md) vouched for a
cut until the next promotion; it now passes its cut on to the next home, and gives no more.

**Numbers.** In the drill `no-controller-midway`, four of six runs caught a move, and all cells took writes within 1.3 s of the kill. In the simulator, 1,200 seeds of such moves under other faults passed.

**Cost.** A plan that ends within a second pays nothing but one more byte in each Append and two in each Ack. A cell that serves jointly needs three or four stores, takes a round trip for each read, and trims no log, as an `open` one does not.
Its answers name [the plan's epoch](joint-epoch-unknown.md). A failover that loses the quorum still waits, since one of its pair is gone.

**Tests.** `TestACellInAPlannedMoveOutlastsTheQuorum`, `TestAPlannedMoveWithoutAQuorumServesEverything`, `TestUnfinishedPlans`, the traces `joint*`, and the model's `-joint`.
