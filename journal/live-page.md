# The page, and advice that works

The page had one browser test, of one cut, which read the headline. Nobody had followed its advice, pressed Tab or reloaded it in an outage.

| Fault | Cause | Now |
|---|---|---|
| The advised dry run was refused | The remedy was a string, written apart from the command's checks | The remedy runs those checks, and names the flags that pass, or no command |
| "Bring either back" freed no cell | True only of a store that has not restarted | It says both, and lists the stores of all stuck cells |
| `store retire` was advised for a store with the only writes | The advice looked at one cell, for which the store was a spare | It looks at all cells |
| Under a hold, a cell that had lost its standby was told to check its disks | The stalled writes were explained, and not why they lasted | It names the hold, with its scope |
| The view flickered with no leader | Members tied on the applied index, and the first to answer won | The member that hears the most others wins, and the page keeps to it on a tie |
| A failover looked a third as long as callers felt | Events start at the decision, after detection | The gateways' slowest answer is shown first: 568 ms, where the events gave 164 ms |

Putting the time of the last beat into events would give an outage with no traffic. It would change the controller's log, and still leave out
the routes' spread and the retry. The slowest answer needs neither change, but is of any cell and lasts five minutes.

A reload without the serving member cannot be mended by the server, and browsers ignore `stale-if-error`. Links alone vanish with the page. So a
service worker keeps the page's files. It asks the network first, so that an upgrade shows at once.

A fixed grid of cells would never lose the focus, but rows by home show a lost site at a glance. The rows stay, and a moved button takes
its focus along. Everything else is now updated in place.

The first mark for a closed cell was a dash, which made cell 5 read as -5. Only a screenshot showed it: `go test ./internal/controller/web -screenshots DIR` takes them.
