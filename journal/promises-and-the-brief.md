# Where the guarantees promise less than the brief

A reader who had written none of the manual listed twelve places where ee73f9b promised less than the brief. Each is closed, or stays for the reason given.

| The brief | Then | Now |
|---|---|---|
| No acknowledged write is lost | Four restores of members could lose writes, and two old disks went unnoticed | [Both](histories.md) [closed](bugs/two-old-disks.md). A write is on two disks, as the brief asks, so it cannot outlive both. A force and a restore are an operator's choice to go on without them |
| A stale request is refused | Stale only by the record of the node that it reaches | Stays. A node that is cut off cannot learn of a later epoch. It can be kept from committing, and is |
| Never two writers | Not with a false `--confirm-stopped`, or restored members | The second is closed. The first stays: a pair that is cut off together looks the same as a dead one, so only an operator can say which it is |
| Reads never go backwards | Rests on clocks' rates, and a wrong state was served | The first stays by choice, not by need: asking the standby at each read would do without a lease, and add a round trip between sites to every read. For the second see [wrong states](bugs/wrong-state.md) |
| "Its standby has caught up" | A restarted standby does not count | Stays. Its disk may be an old one, and with the home away nothing can show that it is not |
| Writes within 30 s | Needs a second site, three members, and spare CPU | The first follows from two durable copies, and the second from one decision. Overload is in the [known issues](../README.md#known-issues) as far as it is open |
| Otherwise writes are refused | A caller may get `outcome_unknown` | Stays. If the answer is lost, no gateway can know whether the write was made. The key settles it |
| Every user is served | Not those whose gateway is in the lost site | Stays. That gateway reaches no second site. It fails `/readyz`, so that its callers leave |
| Storms do not overload survivors | A storm could outlast its surge | [Its own file](bugs/storm-outlasts-surge.md) |
| Steps go on if the controller crashes | Not without a quorum | The leader's crash is survived, and a cell in a planned move [serves without a quorum](bugs/waits-without-a-controller.md). A failover needs one: two of five members cannot know that the other three are not deciding |
| A lost site has 50 cells | It stops about 102 | Stays. A write needs its standby too, and each site is the standby of another 51 |
| 2,000 gateways, 1,000 machines | One run, on 300 machines and an earlier commit | Stays, for want of machines. The README says so |

## Where the manual contradicted itself

The same reader found 19 such places. Another checked each against the manual as it now stands.

| About | Now |
|---|---|
| What loses writes | The guarantees list `store retire` too, and the runbook speaks only of its own commands. No restore of members loses any by itself |
| Clocks | [No leap uses one](bugs/leap-on-a-wrong-clock.md), so only reads rest on them |
| Reads after a force | Promise 3 excepts the writes that were given up |
| Four old members | [Survived](histories.md), with no exception |
| Held failovers | Promise 4 excepts them. Gateways [go round](bugs/thin-path.md) a fault of their own connections |
| Capacity in a storm | The limit now includes callers of a second, and is a known issue |
| When 429 is given | The page's top names all three causes |
| Ranking by `Cellgate-Timeout-Ms` | The changelog names the exception for 5 s or more |
| Full stores | [Fixed](bugs/full-host-failed-over.md) |
| SIGTERM and `/readyz` | The drain and the cut each have their own sentence |
| The Go client | Only a failover that ends within `RetryFor` shows as a slow call |
| Keys | [One rule](bugs/cancel-spaced-key.md) for headers and paths, also in the OpenAPI file |
| Error codes | Both files have `not_ready`, and [the refusals that any request may get](bugs/openapi-omits-refusals.md). The guarantees count the other errors that say "not applied" |
| Epochs' steps | The architecture names leaps. Marks go on rising across a restore, though epochs start again |
| Stuck cells | The runbook says that *waiting* loses no write |
| Lag | It makes a failover longer, on both pages |
| Loss at a restore | A few seconds, unless the backup is stale, which `status` says. [What still holds cuts back](bugs/backup-closed-cell.md) is a known issue |
| The page | It changes nothing except in the demo |
| The headline run | The README gives every failure |

## How narrowly the words are meant

- **Stale** means older than the record of the node that the request reaches. A partitioned home may still append a write of its old epoch. It cannot commit, apply or acknowledge it.
- **Takes writes** means admits and orders them. A write that was admitted in time can be committed by the *next* pair; its caller gets the result or `outcome_unknown`.
- **Caught up** means *verified*, the process that was paired, and *complete*, with the state and an unbroken log. Lag only makes the failover longer. A restarted standby does not count, even with a whole disk.
- After most members restart, a retired store counts as silent while their records have it in a pair. The calls that read the backup's newest cut add to the 30 s. `recover` does not help where stores at two sites are silent, or the members cannot follow the stores' roster. Cells with a lost site in their pair wait for it even after `recover`, as their other store has restarted.
- A cell that a stopped controller leaves in mid-move serves jointly, but needs up to four stores, and a round trip for each read.
- Only asking the other copy could catch a forged row of history at once, and that would cost a round trip for each read. A standby does not repeat a scan of cold history, since every write would then wait for a place.
