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

The pair seals, three members are lost before `promoted` commits, and the cell is closed until they return (`TestACellInAPlannedMoveOutlastsTheQuorum`, expected to fail). Nothing was built; the options were weighed by argument.

| Option | Verdict |
|---|---|
| The old pair unseals after a time | Unsafe. It cannot tell a lost quorum from a cut, behind which the promotion may have committed and a pair without it opened |
| Unseal once all of the old and the next pair agree on disk to refuse the promotion | Looks safe, but is a second agreement on the record, and needs an epoch that the controller never issues |
| Commit the whole move at once, and let the stores open when they have the marker and the lease is over | Looks safe, and leaves no step that needs the quorum. But the controller would no longer know which pair holds the acknowledged writes, which the choice of a log source, the floor and leaps all rest on |

So a safe fix probably exists. Either changes the record's meaning, the model and the wire, and members of ee73f9b could not run beside it. `hold` avoids the case before planned work on the members.
