# Transfers that arrived after the load had ended

The rule of two minutes that this chose has [been replaced](bugs/stale-writes.md), and the cause shown on a run.

## The problem

An overloaded `bench` ended with `check: FAIL (money_conserved: 1, transfer_once: 4)`, and its record was not kept. The first suspects were
the outbox's backlog on disk and its longer retries. Both guesses were wrong.

This gave the same failure on four cores of a busy machine, with a lab that was already up and so stayed up:

    cellgate bench --dir LAB --users 30000 --rate 40000 --stores 1 --gateways 1 --warmup 2s --duration 6s --cut c --cut-for 3s --failback 10s

- The same record passed when it was checked again, half a minute later. So nothing was lost or doubled.
- Every outbox was empty when the check began. A few transfers were pending *during* it.
- Three cells had a debit too many, and two a credit. A late credit cannot give the second.
- The five transfers had all got no answer. Three were sent at about 21 s of the run and two at 34.7 s, and each was given up 8 s later.
  The load ended at 44.8 s, and the checker read from about 47 s.

## The cause

A full gateway [shortens its listener's queue](gateway-overload.md#new-clients), so that the kernel drops SYNs. The kernel then also drops the last
packet of handshakes that had begun. Such a client is connected as far as it knows. It sends its request, gives up and closes, and its kernel
goes on retransmitting. The sixth and seventh retransmissions come after about 13 and 26 s, which for all five is 47 to 48 s. That is an
inference from the times, and no packets were captured.

By then the gateway was calm, and only one that was behind looked for hang-ups. So it ran each transfer, once, between the checker's reads of
the payer and of the payee. No promise was broken, since a request with no answer may take effect. But a payment should not be made 18 s after its
caller left because of the gateway's own defence.

The simulator has no kernel. The tests of the listener's queue had only clients that waited.

## Options

| option | outcome |
|---|---|
| the checker waits longer, or reads again | not built: it would stop finding late credits |
| refuse every request whose caller has closed its side | not built: clients that close their sending half would never be served |
| drop only SYNs, with a socket filter and a long queue | removes the cause, but [cannot ration a crowd](#why-not-drop-only-syns) |
| **for 2 minutes after a short queue, look for a hang-up at each connection's first request** | kept; one system call for each such connection |
| **the load resets a connection that it closes with bytes unacknowledged** | kept; its other closes are as before |

At 40,000 to 45,000 requests/s offered, two runs of three failed before. With the gateway's change alone, none of four did.

The gateway's change is not enough across a real network. There the FIN can follow the retransmitted request by a round trip, and the request
then runs. So the load needs its change too, and a caller that must know still has to repeat or cancel its key.

## Why not drop only SYNs

The two minutes are a rule, and a socket filter would need none: a client whose SYN is dropped sends nothing. But the short queue does two jobs. It
drops, and it *counts*, so a turn accepts two connections however many dial. A filter that an unprivileged process may attach keeps no count. It is
on or off until the next turn.

A bare listener on loopback stood in for a full gateway: turns of 20 ms, room for one new client in every other turn, and 6,000 dials in 4 s from
callers who leave after 0.5 s. One run each.

| The listener | Accepted | Let in | Their wait, median and longest |
|---|---|---|---|
| Takes all | 6,000 | 100 | 20, 20 ms |
| **Short queue (kept)** | 200 | 100 | 40, 40 ms |
| Filter, off for one turn for each place | 3,030 | 100 | 20, 20 ms |
| Filter, off only while nobody waits inside | 240 | 93 | 240, 480 ms |

The first filter accepts 15 times as many, and each [costs as much as a request](gateway-overload.md#what-things-cost). The second lets in callers who have
used up half of their patience, which is how the gateway [first collapsed](gateway-front-end.md#the-collapse). Attaching and detaching also costs 22 µs, against 0.9 for
two calls of `listen`. A filter that drops a random share would need a controller for that share, which is more code than the rule. So none was built into the gateway.

Nor would the filter let a caller assume anything new. A request that the network loses is retransmitted just as late.
