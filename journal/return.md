# A return that nobody notices

## The problem

On 185 cores of real machines, a site's return failed eight times as many requests as its loss. Failback began 6 s after the site was heard, though its stores went on catching up for 32 s.
Then 38 cells were failed over as `link_cut` with no link cut. Cells had also been moved for balance during the loss.

Each cause was first reproduced on four cores: 200,000 users, 12,000 reference requests/s for 75 s, and every answer checked. The stores of four sites shared a core, and those of site c shared another with busy loops.
Memory was not limited. The machine was crowded, so trust only large gaps.

## Overload passed for a cut

A home times its standby through the queues of both stores. A store counted as full only on a machine that was 70% busy, and even that merely put the verdict off from 5 s to 15. Those hosts were 60% busy.

| Option | Verdict |
|---|---|
| Never blame a path whose store sheds | A thin link makes its homes shed, so it would never be left |
| Take off the wait that stores already report | That includes requests, which wait for a thin link too |
| Time each message's stay in each queue | Exact, but it adds to every `Append` and `Ack` |
| **Stores report how long replication waits, and four times that is taken off the delay** | Kept. A commit takes about eight turns. A path that stops still passes any allowance |

The same wait keeps a standby's silence from counting for 15 s, and gives a plan longer. A cut that members see is found at the same instant as before.

| Two stores at site c, and beside them | 37f6551 | Now |
|---|---|---|
| Three loops | 54 cells moved as `link_cut`, 51 as `store_dead`, 41 as `store_slow`; 193,000 attempts failed | none, 51 and 51; 275,000 failed |
| Four loops, which leave each a fortieth of a core | 102 as `link_cut`, 16 as `store_dead`; 215,000 failed | none, and 107 as `store_dead`; 59,000 failed |

These are single runs. So the false cuts are gone, but a store that gets so little of a core still stands still for 600 ms, and is taken for dead. And where the others had room, a false cut was a kind of relief: the first row is worse.

## Failback filled a store until it was failed over

Site c was frozen for 18 s under a storm, and came back beside 14 loops, with a third of the CPU that its share needs. Failback stopped only while the store was strained, so it crept on in each good moment.

| Build | Cells failed back | Then failed over as slow | Attempts that failed after the return |
|---|---|---|---|
| 37f6551 | 48 | 48 | 11 |
| a15cecbc, with the new shedding | 49, 72, 67 | 49, 0, 0 | 8,396; 5,253; 6,473 |
| Waits for catch-up, and pauses after a move that hurts | 47 | 47 | 738 |
| Also waits while the store's longest wait in 2 s is over 50 ms | 30, 32 | 30, 0 | 4,012; 0 |
| **Instead, while its mean wait over 4 s is 25 ms, and twice the other store's** | 16, 0, 0 | 0 | 44,776; 0; 0 |

In the run with 44,776 the load average was about 110, and the generator sent only eight ninths of its requests. We put it down to the machine, but did not trace it.

- **Guessed wrong: the share of its cores that a store uses shows its room.** It shows nothing of what a host takes. That test stays for a store that has its cores, and the wait does the rest.
- **Guessed wrong: a peak is the safer measure.** Any short memory has lucky moments, and moves only go one way.
- A pause alone comes too late, since refusals begin only once a queue has stood.

With no loops beside it, the store took all 102 cells back, and nothing failed. A store that stays short of time gets its cells back only [at a crawl](bugs/drain-held-itself-up.md#a-floor), and `status` says why. It does take them from a store that sheds.

## Balance

The leader swapped roles among the survivors from 5 s into a site's loss, and each swap held a full cell's writes for up to 1.1 s. Nothing now moves for balance until the site is back, or for 20 s after a storm.
The price shows when sites flap in turn: in the trace `pile_up` the fullest site had 115 homes and not 87, until the flapping stopped.
So homes are spread after all, outside a storm, once those of two sites are away and some site has gained twice its share of one. The trace is again as it was in 37f6551. The first condition alone moved cells in the trace `slow`, and would have in any loss that follows an unfinished failback.

## A store that missed little rewrote everything

A store that had missed 4,890 writes wrote 296 MiB of its 312. It was not copying: all 153 cells came as differences. But each flush's table spans all of a cell's keys, and Pebble compacts once four overlap.
The flush of the kept state and a difference of two small tables were enough to get there, in every cell at once, and each compaction rewrote the cell's whole history.
History now lies in segments outside the database, which a difference only links.

| A store of 2 million entries is killed for | 37f6551 writes | With segments |
|---|---|---|
| 20 s, and catches up by log | 1 MiB of 106 | 2 of 133 |
| 100 s, and returns by differences | 109 MiB of 107 | 6 of 135 |

## Catching up

The log that a spare has missed now goes [in parcels](bugs/copy-on-thin-link.md#the-log-that-a-spare-had-missed). A site missed an import of 1.5 million accounts. These are single runs, until every cell had three copies again:

| Its links | Before | After |
|---|---|---|
| No limit | 8 s | 4 s |
| 4 Mbit/s | 29 s | 40 s |

Neither run failed a cell over, so the harm of the old way shows only in the test, where the link's queue fell from over 20 s to under 0.5. A window that keeps the queue short also leaves some of the link unused.
