# What a ready gateway can reach

## The problem

Under some partial cuts a gateway passed `/readyz` and could not reach cells that served, and a detour once took 14 s to find.
The simulator had missed both: it asked for writes only after faults had ended, or under a single cut link.

Three causes, found by reading and then by trying all 1,024 sets of two-way cuts against the routing core alone:

1. **One relay is not enough.** The promise covers a cell whose *standby* is among three joined sites. Its home may hang off them on
   one side while the gateway hangs off another: gateway, X, Y, home. Five sites allow no longer way to a promised cell.
2. **Each store looked for its own detour,** through a relay drawn at random, at one rationed probe a second. With twelve stores in a site that is the 14 s.
3. **Readiness counted homes.** Half of them in reach says nothing about the others, and stuck cells counted against it.

## Options

| Option | Why not, or why |
|---|---|
| Stores publish which sites they hear, and gateways compute paths | A second source of truth about links, stale by the wire's 2.5 s, and more idle traffic at stores |
| Flood every path at once: 1 direct, 3 with one relay, 6 with two | Ten probes for each lost site, from each of 2,000 gateways, when stores are busiest |
| One relay only, and fail `/readyz` if a serving cell is out of reach | The gateway cannot tell which cells are promised, so an unpromised pair would make the sound sites unready |
| **Extend paths that are known to work, one candidate for each probe** | Chosen. At most three candidates, and a site's quiet stores follow the first that finds a way |

Readiness then needs no knowledge of the promise. Any three sites include one of the three that are joined, and detours lead on from
there, so *stores of three sites answer* implies that every promised cell is in reach. With only two, the gateway is ready if
every cell that is not stuck has its home in them.

## What we got wrong

- The first version kept any path that worked. The exhaustive test failed on one set of 1,024: the gateway had settled on two relays for a
  site that one would reach, and so had none left for the site behind it. Shorter paths are now always tried and taken.
- Two older tests passed by the luck of their random draws: the store asked for a route could be the silent home itself, and a dead
  source of routes could be drawn again and again. Both were real delays, and both draws are now rules.

## Seeing one's own cut

A gateway used to call another site once a pulse, and took 1.3 to 1.8 s to see that its site was cut off. It now calls the quiet sites in turn
every 80 ms, and gives up after eight turns without a word: 0.56 to 0.64 s. It counts turns, not time, so its own pause blames nobody.
Twelve calls a second are cheap for a site's few routers and ruinous from 2,000 gateways, so with over 20 callers in a site a round of
calls starts only at a pulse. We considered having the site's member say that it hears nobody, which is free. But that is also
what a member says when only its own host is cut off, and 400 gateways would have believed it.

## Two more faults of the same family

- **A silent name server.** The lookup counted against the second allowed for connecting, and the system waits five for its first server. A
  longer time-out alone leaves each dial 5 to 10 s slow. Reading `resolv.conf` ourselves would copy the resolver. So the system's lookup is
  raced against one that drops each server after 0.3 s, and the last answer is kept for when none replies.
- **The short queue for handshakes** was chosen by a role that anybody could claim. The choice must be made on TLS's first message. Source
  addresses fail behind NAT, and tickets are lost at a restart, just when everyone dials. So that message carries a certificate and a signature.

## The rule for `/readyz`

- `/readyz` passes while the gateway can reach every cell that takes writes. It knows that if it reaches the sites of three members, even while the members are down, or else two sites and the home of every cell that is not stuck. It fails at once on SIGTERM, and within a second of a partition, when the gateway starts refusing requests (1.5 s in a large site without routers). It also fails at a site that has lost its cells, once most others take over 300 ms to answer it; a network that is slow everywhere fails none.
