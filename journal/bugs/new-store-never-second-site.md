# The one store that could reopen the cells was refused

**Found by** an independent tester of sites and members, on real processes.

**How it showed.** Of three sites, c was lost, and then b's only store. A new store at b was never used. `store add` and `store retire` were both refused, and `status` called the new store retired. All 256 cells stayed closed.

**Cause.** A store gets its first copy only once older stores at two sites have the file that lists it. That cannot be had in just the state that needs one.

| Option | Verdict |
|---|---|
| The new store counts for its own site | Unsound in `spec/founding/newstore.go`. If both lost stores return beside members on old folders and files, these leap past the new pair's writes. |
| One site is enough in need | Unsound in the same way. |
| A site also counts if all its older stores are retired | Sound: such members miss that site, and so must hear the informed one. Chosen. |

So the cells cannot reopen safely without an operator's word that the old store is gone.

**Fix.** That rule. A dead store may be retired if a new one would make the second site. `status` says what the store waits for, and gives the command.

**Left.** Restored members may be told again that the store is retired, while the informed site is out of reach too. That gives up a witness, as every retirement before a leap does.

**Cost.** One command. **Tests.** `TestANewStoreReopensCellsThatHaveOneSiteLeft`, `TestNoLeapMissesANewStore`.
