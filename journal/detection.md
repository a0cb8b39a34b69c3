# Deciding that a site is dead

## The problem

The verdict is the longest part of the outage: 330 of the 740 ms in the first paper estimate. A shorter time-out alone
is no answer. On real machines with 2% loss, a single heartbeat stream had been seen to stop for 180 to 293 ms within a
minute, and a busy process stops for longer.

## Options

All of them use many streams at once. A member suspects a site only when the site's member and all its stores are
silent, and three members must suspect it at the same time. With one store a site, that is six streams.

The figures come from the real detector on simulated streams (`internal/controller/failover/detect/network_test.go`), with each
variant compiled in by `go test -overlay`. A lost packet holds up its stream for 1.25 round trips plus 50 ms, and a
second loss for at least 200 ms more. That model is reasoned from how TCP recovers, not fitted to a capture, and its
losses are independent between streams. Loss that hits all of a site's streams together would do worse.

Each entry is the median time to the verdict in ms over 20 cuts, then the false verdicts in two simulated hours.
"Loss" is 2% with 20 ms of jitter. "Stalls" are up to 150 ms in each process about once a second. "Laptop" freezes all
processes, and separately the network, for up to 1 s about every 10 s.

| Wait | Calm | Loss | Loss, stalls | The same, twice the delay | Laptop |
|---|---|---|---|---|---|
| Fixed 300 ms | 355, 0 | 405, 0 | 432, 0 | 520, 0 | 403, 0 |
| Fixed 150 ms | 205, 0 | 252, 0 | 272, 0 | 319, **2** | 230, **2** |
| Twice the recent gap | 219, 0 | 342, 0 | 343, 0 | 559, 0 | 312, 0 |
| The same, forgetting in 5 s, not 15 | 205, 0 | 259, 0 | 295, 0 | 492, 0 | 286, **2** |
| Twice the recent gap, on a plain clock | 208, 0 | 339, 0 | 439, 0 | 567, 0 | 1,089, **88** |
| Twice the recent gap or own stall | 219, 0 | 342, 0 | 455, 0 | 585, 0 | 1,645, 0 |
| 1.5 times either | 209, 0 | 277, 0 | 343, 0 | 474, 0 | 1,183, 0 |
| **Twice the gap; own stalls add at most 150 ms** | 219, 0 | 342, 0 | 394, 0 | 589, 0 | 379, 0 |

## The choice

The last row. It is 136 ms faster than a fixed 300 ms on a calm network, and slows down only when it has seen a reason
to. Leaving out the member's own stalls was as free of false verdicts, but had less margin: single members suspected a
live site 162 times against 16 with loss and stalls, and 18 times against 6 on the laptop. The simulation is kinder
than real machines may be, so the margin was worth about 60 ms in those two cases.

What mattered most was not the wait but the clock. Silence is timed on a clock that stops while the member is stalled
or hears no majority. With a plain clock the laptop had 88 false verdicts.

## Thirty lossy minutes on running processes

A lab of `ad475bb` had two stores, two gateways, two routers and a host's router in each site, on five cores that were 48 to 90% busy. After
`lab degrade --loss 2 --jitter 20ms` it took 2,000 reference requests/s to 100,000 users, with probes every second, for 1,805 s. It ran once.

There was **no failover, no election and no move** of any kind, and the check passed on 5.9 million attempts. Six were refused as `overloaded`, four of
them by one cell at one moment. That was not traced. The p99 was 585 ms for reads and 744 ms for writes, and a cell's longest gap in writes 2.7 s.
Followers logged `no leader` 101 times, and each time found the same one in the same term. Gateways logged 144,000 requests as slow.

## What was guessed wrong

- The first version let a member's own stall of 750 ms raise its wait to 1.5 s. That counted the stall twice, since it
  is already off the clock, and made the laptop's verdict four times as slow with no fewer false ones.
- The majority of many streams does more than adaptation does. A fixed 150 ms had 1,273 suspicions by single members
  under loss, and not one became a verdict.

## Only reasoned about

- Restarting the count after a stall, instead of pausing it. A member that stalls every 100 ms would never reach a verdict.
- An accrual detector. It fits a distribution to one stream, and these gaps have a long tail that a recent maximum
  follows more simply.
- Learning from every gap. A site that returns from an outage would then be given longer the next time, so gaps above
  750 ms are not learned.
- Trusting a home's word alone that its standby is cut off. A queue under overload looks the same, so that takes 5 s
  unless a member has seen the link cut too.

## Every threshold

- `store_stalled`: the disk or a worker is stuck, or a copy's report is 3 s old, while other sites keep pace. The wait is 2 s, or 0.7 s for a sync, if a sound pair can take over, and otherwise 8 to 15 s. A store that fills its machine gets 2 s only if the next pair has room. A read that hangs moves a cell only if another pair can be found.
- `store_full` needs another store that could take the writes. A slow disk counts once it has been too slow for its log for 15 s.
- `link_cut` takes 650 ms if the home does not hear its standby and a member sees that link fail too, and 2 s if they have no connection. It takes 3 s if the store's site and three members do not all reach each other. It takes no wait if a failover has kept this end of a broken link, and its site now loses a second link.
- `link_cut` takes 5 s, or 15 s under load, if only the path between the two stores is dead, or keeps delaying their writes by four times the usual: 750 ms at least, or 300 from the network or from one slow disk. A store that is late with two sites stays out of pairs while that lasts.
- After a member has been stalled or out of reach itself, it gives the others 3 s to connect, and meanwhile only seconds other members.
- A plan that gets nowhere for 2 s is given up (`no_progress`), and sooner if members see its link cut. That time grows with each failure, and with slow disks. Stores that have no connection to each other are tried last, and a choice that keeps failing gives the others their turn.
- A pair with slow disks keeps its cells unless another is twice as quick. A member with a slow disk goes on working, and only its votes and acks wait. After 15 s in one sync it falls silent.
- A slow store's probation is at most 26 minutes.
- If a store falls behind for 1.5 s, or its machine is 80% busy and far above the rest, while most keep up, it is **overtaxed**. It hands some roles to those of its cells' other copies whose machines are under 70% busy, and balance returns none for at least five minutes.

## The 0.7 s of a sync, with many slow disks

A second reader ran five simulated sites with 60 cells for a minute, on four seeds. No epoch rose when every sync took 0.9 s, when three stores' did, or when all varied from 0.1 to 1.5 s.
Rare slow syncs do move cells. With a chance of 3% in each half second that a store's syncs take 0.7 to 1.5 s, the epochs rose by 120 to 465 in all, and the slowest write took 2.6 s.
On 60 further seeds with such syncs, the leader's site was then lost, and every cell took writes in time.
