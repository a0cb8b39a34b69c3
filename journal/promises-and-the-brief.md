# Where the guarantees promise less than the brief

A reader who had written none of the manual listed twelve places where ee73f9b promised less than the brief. Each is closed, or stays for the reason given.

| The brief | Then | Now |
|---|---|---|
| No acknowledged write is lost | Four restores of members could lose writes, and two old disks went unnoticed | [Both](histories.md) [closed](bug-two-old-disks.md). A write is on two disks, as the brief asks, so it cannot outlive both. A force and a restore are an operator's choice to go on without them |
| A stale request is refused | Stale only by the record of the node that it reaches | Stays. A node that is cut off cannot learn of a later epoch. It can be kept from committing, and is |
| Never two writers | Not with a false `--confirm-stopped`, or restored members | The second is closed. The first stays: a pair that is cut off together looks the same as a dead one, so only an operator can say which it is |
| Reads never go backwards | Rests on clocks' rates, and a wrong state was served | The first stays by choice, not by need: asking the standby at each read would do without a lease, and add a round trip between sites to every read. For the second see [wrong states](bug-wrong-state.md) |
| "Its standby has caught up" | A restarted standby does not count | Stays. Its disk may be an old one, and with the home away nothing can show that it is not |
| Writes within 30 s | Needs a second site, three members, and spare CPU | The first follows from two durable copies, and the second from one decision. Overload is in the [known issues](../README.md#known-issues) as far as it is open |
| Otherwise writes are refused | A caller may get `outcome_unknown` | Stays. If the answer is lost, no gateway can know whether the write was made. The key settles it |
| Every user is served | Not those whose gateway is in the lost site | Stays. That gateway reaches no second site. It fails `/readyz`, so that its callers leave |
| Storms do not overload survivors | A storm could outlast its surge | [Its own file](bug-storm-outlasts-surge.md) |
| Steps go on if the controller crashes | Not without a quorum | The leader's crash is survived, and a cell in a planned move [serves without a quorum](bug-waits-without-a-controller.md). A failover needs one: two of five members cannot know that the other three are not deciding |
| A lost site has 50 cells | It stops about 102 | Stays. A write needs its standby too, and each site is the standby of another 51 |
| 2,000 gateways, 1,000 machines | One run, on 300 machines and an earlier commit | Stays, for want of machines. The README says so |

The same reader found 19 places where the manual contradicted itself. The system changed for those on restored members, clocks, keys and a closed cell's backup.
In the rest one sentence was wrong or too short, and was corrected.
