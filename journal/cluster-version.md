# One version for the cluster

## The problem

Compatibility was argued field by field. A store marked its folder with format 3 while a long lease was out, and with format 4 within a second of its first row in a table of `Schema.NoDowngrade`.
Sixteen bug files are about mixed releases. One stayed open, since [no mark can guard an empty folder](bugs/going-back-after-doubt.md). Cold history, tenants and a second standby would each have needed a mark of their own,
and the last is not safe to lose at all: a released node drops the field and passes the record on.

## The options

Only the last was built. The others were judged on paper.

| Design | Why not, or why |
|---|---|
| Raise the wire version, and stop the cluster to upgrade | That was the step to 7952cbfe. It is an outage, and there is no way back. |
| Finalize by itself once every node runs the new program | The way back is wanted most in the hours after the last restart. |
| Two entries in Raft, as CockroachDB's fence and version: every node stamps its folder and reports, and then the version becomes active | Sound, but a node that dies between the two holds the upgrade in a third state. A store that returns on a folder from before the first entry has no stamp, and could take new entries from its peers before it hears from the controller. |
| Send the version in records and routes | The same gap: log entries and snapshots can overtake a record, and gateways' requests can too. |
| Put the cluster's version in the hello's wire number, which b12e7723 already refuses | It needs no code at the refusing end, and the old program logs a clear line. But an old program would no longer read the rest of the hello. A site that returns on old folders and old programs after a restore would never learn that it is superseded, and its pairs would serve on. |
| **One entry in Raft, and the version travels as the incarnation does** | Chosen. The transport already greets a peer ahead of the first message of an incarnation, and stamps the folder before it takes that message. The version is one more field of that greeting, so no protocol above knows of it, and nothing new can reach a folder before the stamp does. |

So the check of the nodes' programs is not a safety rule. It rests on reports up to 2.5 s old, and a node may go back just after its last. That node is shut out, with nothing new on its disk.
[The model](../spec/README.md#upgrades) lets the leader finalize at any moment for that reason. It has 55,740 states, and each of its six rules has a mutant.

## Details that took thought

- **A gateway's word raises no version.** A stolen gateway key could otherwise take away the way back. So a gateway that knows may reach a home that does not yet, and the home's `Stamp.Version` decides. `finalize` returns only when all nodes report the version, so callers do not see that gap.
- **Members on old folders lose the entry.** The stamps still have it, and only a committed entry can have put it there, so the leader commits it again. It only rises, so there is nothing to reconcile.
- **The version belongs to the incarnation.** A gateway that moves on to a later one drops it, since an operator may have gone back by restoring with the old program.
- **Format 4 at the first start.** b12e7723 reads formats 1 to 4, and 7952cbfe only 1 and 2. Writing 4 at once lets a node go back one release and no further, which makes both old marks needless with no code for either.
- **Silent gateways hold up `finalize`.** One that is only cut off would be shut out when it returns. Among 2,000 some are always down, so `--ignore-silent` passes over those, but never over a store or a member.

## What went

`store/longleases.go`, `store/downgrade.go`, `Host.MayPromiseLong`, `State.HasRowsIn` and `Schema.NoDowngrade`: about 200 lines and two goroutines in each store. A standby now grants a long lease at once, where it used to wait 1.2 s for its mark.
The version, its two commands and its finding added about 470.

## What went wrong

The command's new field was at first left out when zero, to keep the released bytes. The drill of an upgrade appends a field of its own to every struct, and its members then read that field's length as a version.
They found their own commands malformed and proposed none, and four cells stayed `open` for good. A field that may be left out must be written whenever a later one is, which the author of the later one can forget. So this one is always written.

Tests with b12e7723 itself found that [the archive had no version](bugs/old-program-restores-a-later-cut.md), and [two wrong promises of the way back](bugs/going-back-promised-wrongly.md).

## The tests

`TestALoadedClusterIsUpgradedNodeByNode` builds a program with one more version. It replaces 25 nodes under load, takes a store back, sees `finalize` refused, and finalizes. The old program must then refuse its folder, and be refused on an empty one. No request may fail.

From b12e7723 itself, a lab of 25 nodes with routers and a backup was upgraded node by node at 500 requests/s. Six nodes went back and forward again, and it was finalized: 480,896 attempts, every answer right, `verify` sound, and the backup went on.
That run showed that a leader on b12e7723 drops what the nodes support, so `upgrade status` called upgraded nodes old. It now asks a member that has been upgraded.

## Tried with b12e7723 itself

A second reader ran these on processes, in five sites.

| Trial | Result |
|---|---|
| Three runs of 20 or 22 nodes, upgraded and taken back one by one under load, with a backup | 450,000 attempts, and `check` passed each. 12 failed: all were unsent, each as a gateway of its site restarted. The generator does not watch `/readyz` |
| A force, a rotated token and a restart of all members at version 1, and then every node back | That release read the folders, the log, `cell lost` and the archive |
| `finalize` with a store, a member, a gateway or a router paused | Refused |
| A member, a store and a gateway go back just as it runs; the leader is killed as it runs | Finalized. Those nodes were shut out with their folders at format 4, and returned once upgraded |
| Members on empty or old folders, before it and after | The version did not change |
| A store and a member with no room | They drop out. The store returned within 10 s of getting room. A nearly full disk does not refuse `finalize`, since the next version may be its cure |
| Folders of the four earlier releases, after a stop | Opened and finalized, with no write lost |
