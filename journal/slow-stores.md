# Slow stores

## The problem

In [the large run](real-machines.md#what-only-544-machines-showed), seven of 80 one-core hosts filled up for 8 to 45 s each. Such a store's process got
as little as 9% of a core, and served 56 to 300 requests/s instead of about 400. It beat on time and no step of its work stopped, so it kept its
cells, and they shed requests for tens of seconds.

Moving them is easy. The difficulty is that overload must move nothing, and an overloaded store shows the same waits and refusals.
[Failover](../docs/failover.md#slow-stores) has the rule as it stands.

## Telling slow from busy

A busy store does more than the calm ones, and a slow one less. In the lab the gap is wide. With 4,000 callers on one account, the hot store reported
22,000 to 38,000 units of work a second, its followers about 10,000, and the rest 1,400.

These were reasoned from the real machines' figures, and only the last was built.

| Sign | Why not alone |
|---|---|
| Shedding that lasts | A hot cell sheds too. And a throttle can outlive a pause by seconds, in which the store does little, so it counts only with a real wait |
| Requests served | A hot cell's standby, or a store that serves pages of history, is busy with few requests. So entries and bytes count too |
| Work alone | A starved store refused up to 4,100 requests/s, and works in bursts. In the first lab run it reported 2,396 against the others' 1,900 as it was judged |
| CPU time alone | A processor half as fast uses more of it |
| The kernel's round trips | They mostly read no delay on the real machines. A beat's lateness needs no kernel, and sees the same queue |
| **Strain, with less work or less CPU time than calm stores** | |

Two guesses were corrected from the real machines' figures before a run showed them wrong. A refusal first counted half, which lets a store that
refuses ten times what it answers pass for busy. And CPU time was first compared with the upper quartile, which a busy store on a fast processor
can be under.

Stores crowded by new gateways are not excused one by one, since a slow store may be crowded by gateways that gave up on it. They count towards
"too many are in trouble".

## How to move

Three stores a site, 9,000 requests/s, and one store held to 0.03 of a core where it needs 0.22. Two runs each, on eight cores of a machine at a load
average of about 30.

| Way | From the verdict to the last cell open | Worst second's p99 | Failed attempts |
|---|---|---|---|
| None (`cc7e7fc`) | | 4.6 and 4.8 s | 1,130 and 1,548 |
| Four cells at a time (`d1ddfb5`) | 1.94 s. In the other run the store was taken for dead after five cells | 1.7 and 2.1 s | 1 and 21 |
| All at once, with the slow home as witness, as in a planned move (`ae18856`) | 0.68 and 0.93 s | 1.7 and 2.5 s | 0 and 1 |
| **All at once, with the other member as witness** | 0.18 and 0.14 s | 1.6 and 1.3 s | 0 and 0 |

A planned move saves the wait for a lease, but then needs the slow store to seal and send its log. The winner is the ordinary failover, with no
new path. That also covers cells whose spare is in a lost site, which is when the large run's two outages happened. With a site cut and then a store held
to 0.04, its 43 cells were isolated after 2.9 s, the p99 was normal after 4 s, and the check passed. Without the rule the p99 stayed at 1.3 to 3.4 s.

The verdict came 1.9 to 3.0 s after the onset in the other runs of that lab, before and after [levels](scale-storm.md) replaced the pace. A milder case took 4.5 s: 0.08 of
a core, among stores at their own limit of 0.2. On a real machine, a store starved by six busy loops was relieved after 3 to 4 s, and 7 requests failed.

## What must not move

Each of these ran three times, with rates and quotas raised in between, and the last time with levels. None had a verdict of slowness.

| Run | How hard it was |
|---|---|
| A hot account, on 15 stores and on 5 | Four of the six runs refused some of its requests |
| Overload of all 15 stores, and then a storm | 75,000 to 219,000 failed attempts |
| 15 stores near their limit | No failure, so the first store to tip over was not reached. Only the trace `busy` covers it |
| A cut under a lasting storm, on 5 stores | About a million failed attempts |
| Pauses of 0.4 to 0.9 s | No failure |
| 15 stores and the load on two cores | Nearly every request was sent late |
| 245 gateways killed and started | No failure |

The storm first looked worse with the rule: a cell failed every write for 27 s, against 7 s. More runs gave 7, 25 and 27 s without it, and 18, 23 and 27 s
with it, on stores that were overloaded before the cut. The machine's other work decides that figure.

## Coming back

A store without cells shows little of its health, and each failed try costs its callers some seconds. So the first probation is 24 s, not 3. In a run
of a minute, the starved store went on showing strain as a spare, and was never tried.

Failback now waits while a store that would gain a role is strained. It ignores the stores that would be relieved, or four overloaded sites would keep
the fifth idle. Under the lasting storm, 43 to 49 cells had gone back by the end of the run, against 45 to 59 without that.

A cell with no spare at first moved with the rest, tail first. [That overloaded a neighbour](large-runs.md#relief-that-cost-more-than-it-gave), and it now waits 10 s more.

## What is left

- Callers can be refused in the 2 to 3 s before the move. The checker's outage lasts until no later probe fails, so one such probe late in a fault's step
  still counts as a long outage.
- A slow disk is no strain unless work queues behind it. It is left to the rule for stalls.
- A store that is starved enough to be taken for dead gets the short probation of a dead one.
- With under 16 stores, two that are strained together both keep their cells.

## Full is not slow

At full size, stores that were only full were [failed over as slow](full-size.md), eight times in two runs. The rule asked for under 80% of the upper quartile's work, which most stores meet
on any day, so it came down to strain alone. Its stricter share began when the median process used 30% of its core. There it used 25, since the kernel's work on its packets is not counted.

A strained store runs whenever it can, so its CPU time is what it can get. That separates the two cases on real machines, and work does not:

| Store | CPU time, over the median's | Replies, over the median's |
|---|---|---|
| Full | about 1 to 1.3 | about 0.6 to 1.6 |
| Its host lost 46% of the core | 0.63 | 0.41 |
| Starved, in the large run | as little as 9% of a core | 0.14 to 0.75 |

A store is now slow at half the median's CPU time, or at a quarter of its work. The planner may give a store 0.375 of the median's load, so the second share cannot be much higher.
The share of callers refused would be the direct measure, but gateways hold them back, and a store does not see them. A processor half as fast is now the planner's.

With 12,000 writes a second on five stores, one that was stopped for 95 ms in each 100 lost its cells in 2.3 s (2.0 before). At 80 ms it kept them under both rules, and nothing failed.
So the lab did not show the false verdict. The trace `busy` does, with figures like the real ones.
