# How the promises are checked

## The problem

The largest run makes about 150,000 attempts a second for many minutes, on machines whose records cannot be brought to one place. On one
machine the generator shares 32 cores with the cluster, and a process may open 20,000 files. The checker must not trust the servers.

## Verify the order, do not search for it

- **A general linearizability checker** (Porcupine) searches for an order. That is exponential in the requests in flight, and the hot
  account has 4,096. Reasoned about, not measured.
- **Chosen:** every answer carries its account's version, so the final ledger is the order. One sweep by time finds the highest version
  known before each request was sent, and everything else is a look-up. The same sweep over epochs checks fencing.

The ledger is read back to the first entry that has no key of this run. Entry times would be simpler, but the servers' wall clocks are
allowed to jump by hours.

## Transfers across parts

- **Send each source cell's attempts to the destination's checker.** Every part would need nearly the whole record. Not built.
- **Chosen:** the generator writes a short notice into the recipient's cell, so that cell knows which ledgers to read and which credits
  were asked for. Debits add to a digest for the destination cell, and credits subtract. The merge expects zero, and a single stray
  transfer leaves its key behind. Counts and sums alone would miss a lost credit beside an unfunded one of equal amount; a test plants that.

With 55,000 attempts, each of two parts was 40 KB. The record takes about 40 bytes an attempt.

## What the generator costs

See [the load generator](load-generator.md).

## Choices that affect the figures

- The probes are 12,800 writes a second. In the steady phase they would turn 20% writes into 51% at 20,000 requests/s, so they start after it.
- The outage counts from before the cut command is called, but only a probe sent after it returned can end it.
- A gateway holds requests through a failover, so patient callers see no error and never storm. Storm callers allow 250 ms.
- Traffic is steered away from a gateway that is not ready, as an edge would, which moves the cut site's load to the survivors. A
  twentieth stays, because a stale answer would come from there.

## 150 million attempts

On a cluster the check once read 13,000 ledgers a second. It kept 4,096 reads under way, each on a connection of its own, and that build's pages waited for a standby after a start.
By the workload's distribution, 150 million attempts on 400 million users touch 113 million ledgers, so ten minutes need 190,000 a second.

| Option | Outcome |
|---|---|
| Read only the balance of an account that the run never wrote | Not built: a wrong balance would be compared with itself |
| Read exports | Not built: their cost grows with history, and they bypass the path that callers use |
| **HTTP/2, 16,384 reads at once, and accounts in order** (`9a1b8c08`) | Kept. The three were not timed apart |

On four busy cores shared with the lab, 482,000 ledgers took 9.2 s against 17.0, of which 2 s are a fixed wait. On 32 idle cores with five stores and 40 million users, 15 million attempts on 11.4 million ledgers took 39.8 s and 722 MiB.
Each is one run. Ten times that would be under seven minutes and about 7 GiB, but **it has not been run,** and those ledgers were short and in memory. The checker uses HTTP/1.1 until a gateway offers HTTP/2, so it still works through proxies and on earlier releases.

Later, on five crowded cores shared with the lab, 1.65 million ledgers of 8 million users took 19 s and 109 MiB, and 15 µs of the checker's CPU each. Its profile is flat, and its memory follows the attempts of the cells in hand, never the users.
