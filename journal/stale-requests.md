# Transfers that arrived after the load had ended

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
| drop only SYNs, with a socket filter and a long queue | not built: it removes the cause, but replaces the way a crowd is rationed, which would need measuring again |
| **for 2 minutes after a short queue, look for a hang-up at each connection's first request** | kept; one system call for each such connection |
| **the load resets a connection that it closes with bytes unacknowledged** | kept; its other closes are as before |

At 40,000 to 45,000 requests/s offered, two runs of three failed before. With the gateway's change alone, none of four did.

The gateway's change is not enough across a real network. There the FIN can follow the retransmitted request by a round trip, and the request
then runs. So the load needs its change too, and a caller that must know still has to repeat or cancel its key.
