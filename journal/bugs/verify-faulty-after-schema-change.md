# `verify` said that equal copies differ after a change of schema

**Found by** an independent tester of the disks, on 7952cbfe.

**How it showed.** An application that listed no append-only table was upgraded, store by store, to one that did. After 40 writes in that time, `verify` said that the copies of 32 cells differ. `verify --all` found them equal.

**Cause.** Each copy settles at a table's first row whether to keep it in segments. A routine run took SHA-256 over the hot rows and the sum of the others, so its digest depended on that.

| Option | Verdict |
|---|---|
| Make the digest the sum of all rows | It weakens every comparison to 64 bits. And in an upgrade node by node, every old store would differ from every new one |
| Read differing cells again with `--all` | It would read those cells whole at every run, for good |
| **Report the layout and the sum beside the digest** | Chosen. Copies of one layout compare as before, and others by the sum |

**Cost.** One more hash of each row that is read. A store of 7952cbfe reports no sum, so the false verdict lasts until it is upgraded.

**Elsewhere.** A segment's name holds the digest of its own rows, so copies of other layouts only fail to share it. Checkpoints never leave their store.

**Test:** `TestEqualCopiesAgreeWhicheverTablesTheySeal`.
