# A starved store in a storm left its quiet cells without writes

**Found by** a test written for the gap of 34 s at [an overtaxed store](../overtaxed-stores.md#what-is-left). That gap was never traced, so it may have had another cause.

**How it showed.** In the model, one store runs at a twentieth of its speed. Half of its cells have a storm, and each of the others one caller who repeats a write each second. Some of those had no write in all 40 s.

**Cause.** The band sheds the same part of every cell's writes, and at this load lets a key in for under a second in 26. The store's queue then refuses its surplus without regard to cells.

**The first fix.** Gateways exempt one write for each cell in a period that grows with their number, which makes about one a second in all. A store takes first the write of a cell that has had none for 5 s.

Over three layouts and three seeds, the longest gaps were 9 to 29 s with the first rule, and 8 to 25 s with both. Eight of those nine were under 15 s.

On processes, with a site cut off and one store beside 20 busy loops, the longest gap was 18 s before [the fixes for storms](storm-sustains-itself.md) and this one, and 4 s after. With 50 loops it was 17 s after. Each is one run. In a second run of the old program the gap was 10 s, but one site could not write to a cell for 48 s. Both old runs failed the check, and both new ones passed.

## The store names them

That was a likelihood, and no bound. With new gateways, or callers who keep to one gateway, three of the model's six cases still had a cell with no write in all 40 s.
A gateway cannot know whether a cell is served through others, so any period is either too long for a lone caller or too short for a crowd.

The gateways' periods are gone. While a store sheds writes, each reply has the set of cells that have had none taken for 5 s, and the next write of such a cell passes.

| Passes | Longest gaps of the six cases, s |
|---|---|
| By each gateway's period | 11, 16, 18, **40, 40, 40** |
| The band, if the store names the cell | 12, 12, 13, 13, 14, **35** |
| **And the queues of full paths** | 12, 12, 13, 13, 13, 15 |

We had not expected the second row. With 175 hosts the site's router was keeping requests back too, and refused most of those that the gateways had spared.

**Cost.** Such a reply is up to 40 bytes longer. Each sender lets through one write in 2 s for a named cell, until the store has taken one. Earlier releases skip the field.

**What is left.** One key can still be refused for over 30 s in a cell that takes other writes, for as long as its store is overloaded.
An independent tester of this fix also saw quiet cells acknowledge no write for 33 to 35 s, on a store with 5% of a core that a `hold` kept from failing over. We have not repeated that.
A cell's turn counts as used once its write is taken, and nothing sees to it that the commit ends within the caller's time-out.

**Test.** `TestNoCellGoes30sWithoutAWriteBesideAStarvedStore`, which no longer warms its gateways up first.

## Still open

The model shows the tester's symptom once the store is slower still. These are three layouts, with one run each.

| The store's speed | Longest gaps, s |
|---|---|
| 1/20 | 12, 13, 13 |
| 1/40 | 13, 15, 21 |
| 1/80, and 1/200 | **40, 40, 40** |

We had guessed that the commit outlasts its caller. In the one run that we traced, at 1/80, the write was never taken. The store can refuse 250 requests a second, and was sent 9,500 in the first ten seconds.
Those alone take it 38 s, and a turn sends the refusals that are due before it takes a write. It took none for over 25 s. Whether the tester's store did the same is not known.

Dropping expired requests with no reply would help in the model, but only because that charges nothing for reading them. We did not build it.
The cure that exists is the failover, which is what the hold forbids. `TestNoCellGoes30sWithoutAWriteOnABadlyStarvedStore` is expected to fail.
