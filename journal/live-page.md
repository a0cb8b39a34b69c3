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

## Counting failures once

Each episode summed the leader's last 300 samples, from its first move to its last. So episodes that overlapped counted the same
failures, a long one froze, and a new leader's samples replaced the old one's. A partitioned site was in none of them.

| Five sites on one machine, one run each | Before | Now |
|---|---|---|
| Two sites killed, and started 8 s apart | 1,379 in three episodes, where callers saw 982 | 783 in one, where they saw 844 |
| Its failback | "held or refused for over 40 s" | "waited up to 301 ms; none failed" |
| Callers at a partitioned site | not counted | 4,370 of 4,370, and 4,752 of 4,751 |
| Two sites dead for 333 s | froze at 300 s, as reported | 5,374 of 5,862, and growing |

No gateway can count a call to a dead one, so the page names the sites that were silent.

The page now reads each site from the member that collects it, and charges each second to one episode. Two other designs were not built.
Totals in the controller's log would survive a reload, but put figures for display into Raft, and still miss a partitioned site.
Counts by cell would tell two simultaneous faults apart, at 256 counters in each gateway's report. Such faults are one episode instead.

## Other faults

| Fault | Cause | Now |
|---|---|---|
| No board over a slow link | Six statuses shared it, and each was aborted at 1.5 s | Answers are compressed, and a slow call goes on while others are tried. The test uses 4 Mbit/s, since the old page passed it at 8 |
| "Check its address" after a heal | The store was up before all had dialled it again | For 10 s that is `reconnecting`. Hiding it would have let a rolling restart go on too soon. Noting when stores were last down missed a new site's, so members note since when each is up |
| The demo's Heal button moved | Findings grew above it | The buttons come first |
| One moved cell read "2 cells" | A move can take two passages | Cells are counted |

## A failback that looked like an outage, and slow links

An independent tester of b12e7723 found four faults.

| Fault | Cause | Now |
|---|---|---|
| A healthy failback said "The outage goes on" | The page took any cell between two events for closed, and a failback nearly always has one | It takes the controller's word, which leaves out a planned move that keeps to time |
| A lost site's failures were charged to its failback | They were the loss's only while they came without a gap of 4 s. A site that was silent reports its last ones as it returns | They are the loss's until the site has served a second without one, or is given a cell. A fault that overtakes a planned move begins a failover |
| On a slow link, a cut-off member's view passed for a total outage | "Not live" replaced the words that said whose it was. The page also gave the leader 1.5 s after the first answer, however steadily its own was arriving | It names the member, and waits while any status is coming in |
| A long history never loaded | It was one answer, begun again after each 30 s | It comes in pages of 512 events, the latest first |

A time limit on silence alone would have loaded the history too, but the member ends an answer after 20 s, and the latest events are the ones that are wanted.

Watching a real failback showed a fifth: two episodes that began in one commit shared a count, as it was kept by their start. In that run, with site c cut for 20 s, the page charged 11,015 failures to the loss and none to the failback. The callers counted 11,014.

## What the page shows

- The page's traffic comes from every member that the browser reaches. Counts begin up to five minutes before it was opened. Episodes that overlap share one count, and a lost site's callers count under its loss until it is back. Over HTTPS or on loopback, a reload works after the serving member has gone.
