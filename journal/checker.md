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

Measured against a server with canned answers, on a 32-core virtual machine that other work was also using. Each figure is one run, in
user plus system time for each request.

| generator | requests/s | µs |
|---|---|---|
| a goroutine for each connection, no allocation, all 32 cores allowed | 40,000 | 129 |
| limited to 3 cores | 25,000 | 67 |
| and waking at most once a millisecond (shipped) | 25,000 | 50 |
| limited to 1 core and saturated | 38,000 | 29 |

The guess was 15 to 20 µs, and that allocation and parsing would matter most. It was wrong: system calls were 57% of a profile, and with
idle cores Go's scheduler tripled the cost. Reading the clock through a system call was another 5%, so attempts use Go's clock, tied once
to the one that processes share. At 300,000 requests/s the generator needs at least 9 cores. An epoll loop would drop the scheduler and one
failed read for each request, but HTTPS would need a second engine; it was not built or measured.

A generator that falls behind finds no idle connection, dials more, and falls further behind. On one core at 40,000 requests/s it dialled up to its limit
of 16,000 connections and sent only 13,000 requests/s. Yielding before each dial helped little, and on a busy machine it put the schedule seconds behind, so it was taken out; with a limit of 3,000, and 50,000 offered, it sent 38,000. So bench adds
processes early and bounds the connections to each gateway, and drops and late sends are always printed.

## Choices that affect the figures

- The probes are 12,800 writes a second. In the steady phase they would turn 20% writes into 51% at 20,000 requests/s, so they start after it.
- The outage counts from before the cut command is called, but only a probe sent after it returned can end it.
- A gateway holds requests through a failover, so patient callers see no error and never storm. Storm callers allow 250 ms.
- Traffic is steered away from a gateway that is not ready, as an edge would, which moves the cut site's load to the survivors. A
  twentieth stays, because a stale answer would come from there.
