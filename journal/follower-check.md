# The standby checks each write

**Problem.** One flipped bit in a manifest took a home's state back in time. The next deposit was made from the old balance, and both
followers copied it over their good ones, so `verify` found three equal copies. That cause is fixed, but any other way for a state to go wrong
under good checksums, such as bad memory or a bug in a flush, would spread in the same way. The simulator missed it because its disk could
only be right or give an error.

## The check

An entry reaches the standby with the keys and values that the home read from its state to make it. The standby reads the same keys as they
will be just beneath that entry, and refuses the entry on a difference. The list is not stored, so no disk format changes.

| Option | Why not |
|---|---|
| A digest of the whole state in each entry | The home would send its stored digest, which a lost or changed row does not change. Only reading the earlier value shows that. Keeping a digest up also needs the earlier value of every key that is written, and ledger lines are written unread, in a table that is not in memory. Not built |
| The earlier values of the changed keys only | Misses a wrong decline, a wrong 404 and a forgotten idempotency key's replay, which read what they do not write |
| Followers run the wallet again | They would have to know it, and its memory of the outbox |
| The spare checks every entry too | It keeps no accounts in memory, and no answer waits for it. It is asked for one key, when there is a dispute |

So catch-up by difference gets no digest from this. One can be kept up without more reads only if the machine tells a new key from a rewritten one.

## Who is wrong

The home closes the cell and asks the spare. The refused entry never commits, so the spare's state comes to rest just beneath it, and one
`Get` is its vote. The loser discards its copy, which the controller sees as a restart. Deciding in the controller would have needed sealed
copies to bring their states to one position, and a new state of the record. As it is, the controller has one new rule: it leaves a disputed
pair alone while both are alive.

Three things would have let the wrong side win, and each has a trace:

- A spare that is refilled from the home can only agree with it. So a spare that has been asked takes no tail or snapshot (`dispute-clone`).
- If the standby restarts, the home is the witness, and its marker would commit the refused entry. The marker now replaces it.
- The first version let a standby pass over the check until it had replayed its log. `dispute-undecided` showed the early write slipping
  through just then. It now reads back up to 4,096 entries, and only beyond that goes unchecked rather than lengthen a failover.

The simulator's `TestAWrongStateIsOutvoted` then found a dispute that could never end: the home had trimmed the entries that the absent spare
needed. A home now trims nothing during one. A spare that was behind the log already cannot vote, and an operator must decide. So must one if the cell has no spare,
since a new one would be copied from the home. `status` at first asked for the spare to be brought back in every case; the trace `dispute` has the four that it now tells apart.

Left open: reads are not checked. An entry that was in doubt when a pair sealed is committed by the marker unchecked. A spare that was copied
from a wrong home earlier votes with it. `bugs/wrong-state.md` takes these up.

## Cost

Two labs ran side by side on one busy 32-core machine, with and without the check: five stores, a million accounts, 8,000 requests/s of
reference traffic, five rounds of 20 s.

| CPU seconds, mean | Without | With | More |
|---|---|---|---|
| Stores | 28.07 | 29.09 | 3.6% (3.2 to 4.2) |
| Stores, gateways and members | 49.19 | 49.99 | 1.6% |

In the stores' profiles the standby's part (`follower.accept`) is 3.7% at 20,000 requests/s, and 3.9% at 60,000. About half of it is reads of
the state, which wait for memory. That is under the 5% allowed, so the check is always on. Building the list at the home and sending it are in the first
table only.
