# Going cold on a running cluster

[The plan](cold-history.md#the-protocol) was argued before any role used the formats. This is what changed as the home, the standby and the store came to follow it.

## The problem

A place is a fourth party to a cell: slow, shared by all cells, and sometimes down for hours. Everything in a store takes slowness for a fault of its own. A read that waits is a stalled disk, a refusal is overload,
a read's error spoils the copy, and a silent write is sent again and left in doubt. Each of those would turn a bucket's outage into failovers, or into shed balances.

## Waiting for a row

| The plan, or the obvious way | What it would have done | Instead |
|---|---|---|
| Park the request with those that wait for the disk | They share 4 MiB and a 1.5 s limit, and are refused as `Overloaded`, which feeds the shedding | A list, a queue and a status of their own |
| Say nothing while it waits | The gateway sends a write again within a second. Both attempts are then in doubt, and the caller gets 504 for a write that never ran | `Queued` at each fetch, and a refusal up to 500 ms before the caller's deadline |
| Trust the application to return a read's error | One that takes an error for "absent" would use a key twice | The guard fails the call, whatever it returns |
| Let the standby fetch for a read | The gateway gives up on a slow standby, and rests it for every account | It says "ask the home" at once |
| Let each read find out that a place hangs | Each holds a gateway's slot for 2.5 s | After 2 s of failures, one read at a time is let through |
| Let scans share the lookups' turns | Each holds a block of every volume. A flood of them would fill the memory, and time out every replay | Eight turns and a queue of their own |
| Have all timers wait for one that lacks a row | No hold of the cell would expire during an outage | They keep their order for a second, and then pass it |

## The standby's check

The plan had the standby repeat every read but that of a row which the home has found. That leaves two reads that any caller can cause: a scan, and an absent row in a cold group, such as a refund of an entry that does not exist.
The home may answer either from its cache, or from segments that it has yet to drop, while the places are down. The standby could then take no later entry, so one query would close the cell.

| Option | Why not |
|---|---|
| The standby fetches | As above. With the places up, each such query still holds every write for a call |
| It fetches for 200 ms, and then passes the entry | The same delay, and a check that lapses when it is most needed |
| The home sends a sum of its local rows only | Copies adopt at different times, so their local rows differ |
| **It passes those two unchecked** | A scan changes nothing, and a numbered row's absence follows from a count that is checked. The [guarantees](../docs/guarantees.md#wrong-copies) say so |

It still fetches when the home found no key and its own index matches, since that is how a second payment would look. By chance that is once a year.

## Periods

The plan ended a period every `local`. With one second, 256 cells then ask for more volumes than a store builds, and during an outage the periods pile up, each with a segment that is never merged.
Now no period ends while another lacks its volume. The pace follows the builder's by itself, and the home needs to know only the last period. It finds that by halves, so there is no summary row for a restore or a seed to get wrong.

- The first period ends as soon as `history` is set. So data that is there already goes after `local`, and a wrong place shows at once and not in a month.
- A volume is not sent to another store if the home moves. Its builder keeps it, and names it if the cell comes back, as it usually does. Otherwise the new home builds again.
- I first let a period end only when the cluster's time was settled. That takes minutes after a start, and going cold early harms nothing. The real danger was an end dated years ahead, so the wait goes by the distance either way.

## Failed builds

Nothing is deleted from a place. With one of two down, a retry every ten seconds would leave a part of 16 MiB in the other each time: 145 GB a day for a store.
So after a failure every place must take an empty probe first, and a cell whose builds still fail waits twice as long each time, up to an hour.

## Audits without a cursor

[Proof of history](proof-of-history.md) has since replaced what `status` counts, and added a note of the audits' progress.

Each volume has a moment in every interval, by a hash of its name. So a move or a restart begins nothing again, and no progress is stored.
A new place needs the opposite: all at once, and a word when it is done. That word is a **mark,** an empty object in each place, which is named for a volume.

At first only a cell's first volume had one, named for the whole list of places too, since each later one is built into them all. So removing a place had all history read again. And an operator who trusted `status` could remove the only places that had a volume, in three ways:

- The cell fails over to a store that has yet to get the new list, which builds into the old. The mark still stands.
- The list changes and changes back.
- The search for marks ran between routine audits, which can take hours. Until then `status` found nothing.

Now a mark covers its volume and all before it, and the builder makes the next only if it finds the last. `status` counts each home whose last volume is not known to be marked, so it errs for a second after a move, on the safe side. A fill also resumes.
With `local` at a second, such a fill never caught up with the builder, since it audited what had been built meanwhile. Those volumes now get a mark that speaks only for themselves.
Putting the list in the volume's row would have saved the objects, but a place that is emptied would not have shown.

## Measured

A lab of five sites on four cores of a busy machine had two million entries over 180 days, in SeaweedFS behind a proxy that adds 30 ms. One gateway was sent 100 balances, 100 deposits and 100 old pages a second, for random accounts among 10,000.
Each phase took 5 s, in turn, three times. Times include the trips between sites, and are the worst of the three.

| p99, in ms | Balance | New deposit | Old page |
|---|---|---|---|
| No pages | 76 | 212 | |
| Pages | 76 | 189 | 199, and none failed |
| The place hangs | 77 | 208 | 2,666; 45 to 72% were refused, and the rest were in the caches |

No balance or deposit failed. In the drill `cold-history`, writes resumed 0.9 s after a store's death with both places unmounted, twice. A third run, in the middle of a failback, took 3.7 s, and I did not find out why.

## What the tests catch

Directed tests catch all eight planted bugs. In 150 seeds, the simulator catches three: a late volume named for the next period, a call that is not undone, and a request that skips the fence after its wait. The others need such things as a careless application, or a wrong row that a replay happens to meet.
Its one failure in 600 seeds was its own: it gave a surplus row to the period in which that appeared, and not to the one in which it was really written.
At first a store marked a folder as mounted if none of its copies had a volume yet. A trial with the cards example, whose few rows left one store without any, unmounted both folders.
That store made them again, empty, and the others then took the history for lost. New volumes would have gone to the wrong disk. Now only `init` marks one.
Trying an upgrade by hand found that `lab up` could never see that a lab of the release had been finalized.

## A second look

A lab had `local` at a second, two SeaweedFS places for the cluster and a third for one region, each behind a proxy. Clients paid, held, replayed and paged, and every entry was compared with each later sight of it.
The places hung, throttled, reset and cut bodies short. Meanwhile stores were killed, frozen, cut off, wiped and given old disks, and 90 cells were forced back by several periods.

No answer was wrong, no new payment was refused for want of history, and no call for the region's cells reached another's place. With the places hung, five kills in the midst of failbacks held writes up for at most 0.8 s.
So the 3.7 s is still unexplained. The drill gave 2.2 s once more, on a machine with a load of over 100.

The standby's two unchecked reads cannot pay twice. Keys are looked up singly and are in no numbered table, so a standby whose index has one that the home missed still fetches it. The index's pages and filters check themselves too.

## Left

- A place that takes over 2.5 s for a read is as good as down.
- A batch of messages waits as a whole for one that needs a cold row.
- An application that reads a cold row as it opens keeps its cell closed while no place answers.
- A home that moves for good in mid-build leaves a folder that nothing names, and nothing counts those.
- While no place answers, a cell that has moved counts as unfilled. `CellgateHistoryMended` is then silent for two hours.
- The simulator's runs on the real engine do not go cold. An old disk is written there as one entry, which would cross its periods.
- Reads ask the places in the order given, from every site.
