# Failures that were never explained

A model that had written none of the code tried each again, on six cores that other work kept full. None of these tries found a cause.

| What was seen | What was tried | What is known |
|---|---|---|
| [93 of 45 million requests could not be sent](results-to-37f6551.md#the-full-size-run), at full size | Nothing: it took 300 machines | `unsent` means that the load generator had no connection after 3 s, so none was applied. The generator dropped 2,001 more in that run, and [may itself be at fault](../docs/testing.md#load) |
| [Six `overloaded` in 30 lossy minutes](detection.md#thirty-lossy-minutes-on-running-processes) | Three minutes at 1,000 requests/s, through routers, with the same loss and jitter. No request failed, and the check passed on 184,862 attempts | Six in 5.9 million is too rare for so short a run to rule out. An `overloaded` request is not applied |
| [A run on three cores stayed overloaded](difference.md#the-limits-that-age-brought) | Not repeated: it took 20 minutes, and its load was not recorded | [A cut on one full core](bugs/storm-outlasts-surge.md#a-cut-on-one-full-core) has since been measured. Callers can still wait over 30 s there, which is a known issue |
| [A lab of 160 stores never settles](aggregated-beats.md#results) | Nothing: 120 stores took 19 cores, and a site's proxy ran out of its 20,000 files, which is still the machine's hard limit | One way in which overload caused failovers [is fixed](bugs/full-host-failed-over.md). Nothing shows that it was this one |
| `four-old-members` failed on a change of leader | Two runs, which passed. A third, without its hold, [failed for another reason](weakened-tests.md#a-third-reading) | The failed run's logs were not found. Since then, [a status request no longer stalls followers](bugs/status-stalls-followers.md), which may or may not be related |
| [Routes took 380 ms after a site's return](full-size.md#on-300-machines-with-three-levels-ccaed39), and 100 to 140 before | A lab with 10 gateways behind two levels of routers, and no load. `spread_ms` was read after each of seven moves: at first, after a site's freeze of 8 s, and after a cut of 8 s | The medians were 37, 49 and 36 ms, so no step showed. The figure adds up each level's slowest confirmation, and one slow host of 190 would be enough |
| The units have never run under systemd | They still have not, as this machine does not run it. `systemd-analyze verify` of version 252 passed all four, in a root with the programs in place. A lab was started with a `NOTIFY_SOCKET` | Its 35 nodes, of all four roles, sent 35 `READY=1`. The sandbox settings and the restart delay remain untried |

Two others have entries of their own: [the bench that failed `money_conserved`](stale-requests.md), and [the two writes to a paused pair](drills.md#an-outside-check).

## A minute without writes in five labs at once

Five labs of about 00e4fcb9 shared one machine and its disk with much other work. Within the same two minutes each had cells that took no write for up to 51 s, while the load average passed 270. No answer was wrong, and where reads were looked at they stayed quick.
The drills `damaged-log`, `damaged-blocks`, `old-disk` and `evacuate` failed by it. The labs shared nothing but the machine, so a stall of the disk's syncs is the likely cause. Nobody measured them.
