# The simulator believed any `Created`

An independent tester of the backups and clients found it by reading. 35188bb gave a resent open the first one's result, and the simulator then passed any `Created` at version 0, even on a funded account that another order had opened.

**Fix.** The books keep, for each account, the opens that were sent before it was made. Only one of those may be told `Created`, and it must be told so each time. An open that is told of an
existing account needs another that can have made it. Reading the nonce from the state would name the opener exactly, but would trust the record under test. So where two opens race, either may win.

| Mutant | Of 60 seeds, failed before | Now |
|---|---|---|
| `open-once`: every open is told `Created` | 0 | 58 |
| `open-resent`: the nonce is not kept | 0 | 44 |

The first try missed that runs under lasting faults send their orders by another path, and so failed them falsely. **Test:** `TestSeeds`, with those mutants.
