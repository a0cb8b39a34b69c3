# The slowest cell's outage, on real TCP

## The problem

On [the lean cluster](lean-cluster.md) the slowest cell's outage was 0.66 and 0.76 s, and the median cell's 0.49. The five slowest all went to sites e and a, 90 ms apart. One machine gave 0.40 to 0.49 s.

## The floor

Site c is frozen, the leader is at b, and the next pair is at a and e. Times are in ms, from the round trips alone.

| Step | Takes | Done at |
|---|---|---|
| The last beat arrives, 150 ms of silence, and the third suspicion reaches b | 195 | 195 |
| `isolated` and `catching_up` commit. Site a knows when d's status comes, by way of b to d to a | 65 | 260 |
| The home at a seals, and its marker reaches e | 45 | 305 |
| e's report reaches b | 40 | 345 |
| `promoted` and `open` commit, as seen from a | 65 | 410 |
| The answer reaches a caller at e | 45 | **455** |

The caller's own path runs beside that: its route at 245, then 45 to the home, 90 for the standby and 45 back, which is 425. Whatever delays a route or the pair's link by over 30 ms makes that the longer.
The probe's period adds nothing, since a probe is held until the cell opens. The lease is over before the first commit.

| Leader | a | b | c, the lost site | d | e |
|---|---|---|---|---|---|
| Worst of eight simulated cuts, with 1 ms syncs | 486 | 471 | 549 | 478 | 512 |

Each hop carries a decision, so the protocol is within a few percent of its floor, and the lean cluster's further 200 to 300 ms were elsewhere.

## What the lab hides

The lab's proxies end each TCP connection, so no node ever waits for a window. We ran `trial` with a network namespace for each host, joined by TUN devices and a small program that delays packets.
It had the lean cluster's 15 stores and 10 routers, 150,000 requests/s with a storm, 2 million users and an MTU of 60,000, on 32 cores.

Linux sizes a receive window by the traffic that it has seen. Between e's stores and a's that was **57 to 109 kB**. A new pair then sends the log above the base and all the held writes at once, and each window's worth takes a round trip.
`ss` showed those connections waiting for the window for up to 128 ms of a failover. The lean cluster's own windows were not recorded, so that this was its cause too is an inference.

## The changes

| Change | Its own gain |
|---|---|
| Stores keep a window of 2 MB open to each other | The wait for it fell from 64, 128 and 0 ms to none in three runs. See below for the outage |
| The base rises to what the spare has applied | Simulated: a plan sends 194 ms of log where it sent 361. The spare lacks 83. Not timed alone on processes |
| A standby that has heard of the opening still takes the plan's early writes | Simulated, the slowest cell at worst: 475 ms against 473 when routes come at once, 473 against 493 when they take 20 ms more, and 508 against 526 at the lean cluster's 55 |

**The window's gain is within the noise of the whole outage.** That was 0.54, 0.60 and 0.53 s before, and 0.65, 0.52 and 0.57 after. In the run of 0.65 the verdict came at 0.33 s and not 0.2, probably because we had paused members to choose the leader.
From the verdict to the last write took 0.35, 0.39 and 0.32 s before, and 0.32, 0.32 and 0.36 after. With the window open the slowest cells were mostly those that went to e and b, which led to the third change: b heard of the opening first, and refused what e had sent.
The last two changes were not in these runs. All three together, on three cores of a busy machine at 500 requests/s, took 0.35, 0.30, 0.35 and 0.41 s from the verdict, against 0.41, 0.33, 0.38 and 0.33. That load fills no window.

The window is opened by raising `SO_RCVLOWAT` and lowering it again. `SO_RCVBUF` would stop the kernel's own tuning, and is often capped at 208 KiB. Memory is taken only by bytes that are unread.
None of the three touches placement, or the path of an ordinary write.

## Not done

| Option, by arithmetic | Verdict |
|---|---|
| A spare near both of its pair | It would save about 30 ms on the floor. But central sites would hold most spares, and take most of a lost site's standbys, and five sites would lose the placement that they are promised to keep |
| Gateways send held writes to the standby on mere suspicion | It shortens only the caller's path, which is not the longer one unless routes are late |
| Move the lead to a central site | 15 to 40 ms, when a or e happens to lead. But c is central too, and losing the leader costs 80 |
| Promote in the same entry as the plan | The marker must be on both disks first |

At an MTU of 1,500 the sender's own window and pacing will also limit the burst. Only the smaller burst helps there, and it was not measured at full load.
