# A write that crashed its store at once crashed a second

**Found by** CI, where `TestARunawayCallStaysInItsCell` failed now and then, and shown by a tester (a model) with 4 GiB resident in the store: two stores ended in 5 of 5 tries.

**Cause.** The crash monitor did three slow things in a row. It read the whole report, waited for its parent to go, and then started a node on the parent's folder and dialled. Linux frees a process's memory before it closes its files, so the waits grew with the store. The verdict came about 0.7 s after the crash. `store_dead` takes 600 ms, and `site_dead` 150.

**Options.** The times are counted from round trips of 90 ms, and only the last was built.

| Option | The verdict arrives after | |
|---|---|---|
| Speak at the report's first goroutine, and dial then | 3.5 round trips, 315 ms | Still a race with `site_dead`, and lost to a gateway that leaves a standby after 200 ms |
| Stay connected to the members only | 2 round trips, through a commit | It needs a quorum, which a verdict so far did not |
| The next home puts off every write that is resent | - | It adds to the outage of every failover |
| A signed datagram | Half a round trip | One more port in every firewall, and no resend |
| **Stay connected to every store and member** | Half a round trip | One idle connection for each pair |

**Fix.** The store briefs its monitor through a pipe: its certificate, the CAs, the peers and its hello. The monitor (`wire.Deputy`) keeps a connection to each, and says the verdict as soon as the report's lines show a runaway. It no longer starts a node, so a supervisor can restart the store at once.

A peer writes to a lane's newest connection, so a deputy on the main lane would take its store's messages. It uses a lane on which that peer sends a store nothing, which nodes of 068a7675 accept too. Its hello has no kinship, since a stale one could let an old folder in. It carries no pass, so its handshakes wait behind the stores' own.

**What went wrong.** At first the deputy dialled again by itself. A store that was paused then went on telling of its incarnation, emptied members joined that, and `found` was refused (`TestNoFolderFromBeforeARestoreCounts` showed it). A hello with no incarnation is no cure, since that takes back a store's word that a peer is superseded. So the deputy now dials only when its store says, twice a second, that it still runs.

**Cost.** A ping each 5 s on each connection: 32 a second for each of 160 stores.

**What is left.** It is still a race, of 45 ms against over 400. A monitor that has just been restarted, or whose link has just healed, must dial first.

**Tests.** `TestAStoreThatIsSlowToDieIsTheOnlyOneThatACallKills` makes the report take seconds, with 20,000 goroutines. `TestOnlyARunawayIsBlamedForACrash` withholds the report's end. `TestADeputySpeaksOnConnectionsThatWereOpenBeforehand`.
