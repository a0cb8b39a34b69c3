# A reader of events as a pure step

## The problem

Testers, who were models, found five bugs in one gateway's reading of [events](events.md). Three had one cause: what a request had learnt of a cell ended with that request, and any other cell's events could end it.
`behind` was filled in only for an empty page, so a page with events could hide a cell. Two of them had been "fixed" before, by one more flag.

## The design

`gateway/follow` is a pure core, with one rule: **an answer gives each cell's progress, or names it.**

- What is known of a position is kept with the gateway's pages, and outlasts the request. An answer stands for 2 s, also while the next is awaited. Nothing known is the zero value.
- A step takes no event. It drafts the whole answer afresh, in the cells' turn, and gives each cell a standing. A table of terms says what standing the request waits for, and below which it names the cell.
- So the order of arrival favours no cell, and a token's rights apply as they are at the last step.

That replaced `awaited`, `aheadRounds`, `failedAt`, `placesOnly` and `cutOff`, and the four states of a cell.

| Option | Verdict |
|---|---|
| Each cell takes only a share of the limit while others are awaited | Cures the starving alone, with one more rule |
| A full answer waits for every cell | A reader that catches up always has some ask under way, so it would get one page in each round trip |
| Name every cell that a full answer has no room for | Every reader with a backlog would have cells `behind`, and leave its gateway |
| **Wait only for the cells whose turn came before the answer was full, and not for one that has just given events** | Chosen |

## The simulation

`TestSeeds` runs the real reader, pages and index against modelled copies and paths, for 60 s of each seed. Its consumers differ in limit, wait, token and pace. It has held, slow, refused and dropped asks, restores, failovers, and gateways that pause, restart or are cut off.
It holds each answer to the rule, and in a calm no cell may be named. The cluster's simulator did not fit: its faults last some seconds, and these bugs need a reader that pauses for longer than pages last.

It passes 4,000 seeds. Of 11 planted bugs, seeds up to 222 catch nine, and the old ones by seed 15. Two need a rare order, and have directed tests. All are in `mutants.txt`.

It found one bug in the new code, at the 44th seed. A reader that followed at a position always had an ask at the follower, so another, with no wait, never got to ask the home, and named a sound cell. That reader now sends the next ask home.
I first took that for a page from before a restore, kept alive by a slow reader. That was possible too, and pages now end after 10 s whoever uses them.

## Cost

`cellgate bench --users 5000 --rate 3000 --workload transfers --http2 --stores 1 --gateways 1 --consumers 1 --duration 6s`, twice each and in turn, on three busy cores:

| | Before | After |
|---|---|---|
| Gateways' CPU for a transfer, µs | 156, 131 | 151, 127 |
| Delay: p50; p99, ms | 267, 242; 435, 370 | 257, 243; 400, 360 |
| Catching up, events a second | 73,000, 73,000 | 69,000, 81,000 |

A slow reader waits for up to 400 ms a page, for the far cells.
