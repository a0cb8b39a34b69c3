# A wire that can evolve

## The problem

A message was its fields in order, with no tags or lengths, and a byte too many or too few closed the connection. So every added field
was a new wire version, and a new version meant stopping all five sites. The deployment guide described upgrades node by node, and no test
could contradict it: every lab and drill ran one build.

## The options

Only the last was built. The others were judged on paper.

| Design | Why not, or why |
|---|---|
| Tagged fields, as in Protocol Buffers | A tag for each field of every request, and a second description of records and entries, which share their layout functions with the disks |
| Agree on a version in the hello, and keep a layout for each | Each change needs code for old programs, and a relay would have to translate |
| Skip what is left at the end of a message, and no more | Free, but routes, reports and entries travel in lists, where an extra field is read as the next item |
| **The same, with a length before each nested value** | Chosen. `Slice` and `Optional` add the length themselves, so no author can forget it |

It is a mode of the `Coder` and not of a type. `cell.CodeRecord` therefore writes the same bytes to disk as before, and disks stay strict.

## The cost

`go test -bench Write -cpu 1 ./internal/protocol/msg`, the best of five alternating runs at a load average near 70. The times of one build varied
threefold, so they only bound the cost: about 0.1 µs for a write, and nothing that could be seen for a read.

| Encoded and decoded | Before | After |
|---|---|---|
| A request and its reply | 151 bytes, 6 allocations, 0.8 µs | 151 bytes, 6 allocations, 0.5 µs |
| An append of 8 entries and its ack | 1,983 bytes, 7 allocations, 1.9 µs | 1,999 bytes, 7 allocations, 2.5 µs |

## What is not passed on, or not skipped

- **Routers drop fields that they do not know.** Carrying them would not make a new field safe, since an old store at the end of the way
  ignores it all the same. And some fields hold for one hop only. So the rule is the same everywhere: one release understands, the next relies.
- **A store does not relay an unknown kind.** It cannot check the sender's role. The next store might know the kind, find it forbidden to
  a gateway, and close a connection that carries replication.
- **The wallet's commands and parcels stay exact.** A store that skipped a new condition on a payment would apply it unconditionally. Refusing is the safe answer.

## What went wrong

- Results have two writers, `Result.Encode` and the machine's own. Only the first was changed at first, and a page of entries then read as
  malformed, or as one entry of zeros. A lenient reader turns some mismatches into zeros where a strict one would have failed, which is the price of this design.
- A test demanded that no prefix of a message decodes, which is now false by design. It demands instead that a prefix decodes only to the fields that it holds.

## The test

`TestALoadedClusterIsUpgradedNodeByNode` builds a second program with `go build -overlay`, so the product has no code for it. That program adds a field to
every message and nested value, and sends an unknown frame and an unknown message before its messages. All 25 nodes are replaced under load,
with no failed request and every answer checked.

## Version 5: one stop and start

Version 4 had gathered code for running beside ee73f9b: a command's `Annex`, a field by which its members vouched, and a home's patience with a standby that checked nothing.
Each had needed a bug of its own, such as [this one](bugs/upgraded-member-vouches.md). Digests in the log and [incarnations](bugs/old-disk-undoes-restore.md) are not safe to lose, so they would each have taken two releases.
One outage for the upgrade was judged cheaper, and all that code went.

Routes and records could already grow on the wire. On disk a record had no length, and a new layout would have needed a second reader for the released ones. It already ended in flags, so each further flag now
announces one field with a length. Today's records are byte for byte the released ones, and a second standby needs no new format.
