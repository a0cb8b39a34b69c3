# A token's rate holds over all gateways

**The problem.** Nothing limited one caller. A limit must hold within a factor of two over 10 s, whether a token's requests all reach one gateway or are spread over 2,000, and must not refuse a token that is under it.

## Options

| Option | Verdict |
|---|---|
| Each gateway allows the whole rate | G gateways allow G times the rate |
| Each allows an even share | A caller with one connection gets a Gth of its rate |
| Shares that follow the traffic reports | Argued, and not built. A report climbs three routers and a member at a second each, and the answer must come down again. Until then one of the two errors above holds |
| Ask a store for every request | Exact, but adds a round trip between sites to each, and passes a flood on |
| **One store keeps the bucket, and gateways draw ahead** | Built |

The ask is a request with a flag, addressed to the cell of the token's name. So it gets routers, failover and time-outs from the dispatcher, and the store answers it on arrival, with no log or epoch.
A gateway may also run a little ahead of its permits, by its share of two seconds. In a cluster of five gateways no request then waits at four fifths of the rate. If no store answers, it keeps to an even share.

## What I got wrong

At first a gateway asked for one number: what it needed, plus what it expected. A burst of one second's requests, every four seconds, then had up to half of them refused: 4,995 of 10,000 at one of 2,000 gateways.
The burst made the guess six times too large, that emptied the bucket, and the short answer counted as being past the rate. Now a guess is capped at half a second, gets only the bucket's upper half,
and its refusal means nothing. No request of those bursts is refused.

## Figures

In the model of `quota_test.go`, with rates of 1 to 1,000, from 1 to 2,000 gateways, three spreads and 1.2 to 30 times the rate, each 10 s passed from 0.80 to 1.59 times the rate. That includes a restart of the store.

On real processes, with seven gateways of which six were behind routers, and a rate of 100, for 10 s each:

| Offered a second | Gateways | Served | Refused | Slowest |
|---|---|---|---|---|
| 80 | 1 | 828 | 0 | 7 ms |
| 80 | 7 | 828 | 0 | 7 ms |
| 1,500 | 1 | 1,218 | 13,807 | 44 ms |
| 1,500 | 7 | 1,374 | 13,652 | 11 ms |
| 1,500, and the token's store killed | 7 | 1,446 | 13,582 | 502 ms |

A refusal has a code of its own, and is left out of the failures that `status` and the alerts count: a caller past its rate says nothing of the cluster.

## Limits

- Two seconds' worth may come at once, and in any 10 s a token gets from half its rate to twice that. One store keeps the count, and a request may wait up to 1 s for it. While that is out of reach, each gateway allows an even share.
