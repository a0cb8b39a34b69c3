# Writes that were run long after their callers had left

**Found by** an overloaded benchmark, and then by a tester who paused a gateway for 30 s. On waking it paid hundreds of requests whose callers had hung up.

## The benchmark that failed `money_conserved`

[Its cause](../stale-requests.md) had only been inferred. A patched build took out both guards, in the gateway and in the load, and logged each write that came on a connection
whose handshake had been slow. It ran the same command, at 42,000 requests/s on four cores.

| Build | Listener's overflows | Such writes whose caller had closed | Check |
|---|---|---|---|
| No guard | 61,223 | 76 were run from the check's first second on | `money_conserved: 1, transfer_once: 5` |
| The fix below, and a load that resets nothing | 63,583 | 236 in all were refused | passed |

The checker named a key for each of the five transfers. **All five are in the log:** first requests of slow handshakes, with the caller gone, run 4 to 6 s into a check of 7 s.
So no money was lost or doubled. Each was paid once, between the checker's reads of its two accounts. That is one run of each.

## The causes

1. A request's age counted from when the process read it. The gateway looked for a hang-up only if it was behind, and one pause does not make it so.
2. After a pause, a route or credit could release a held write before the tick that looks for its caller. That look also trusted the event loop to have seen the close.
3. A retransmitted request comes a round trip before the close behind it, so looking at once finds the caller there.

## Options

| Option | Outcome |
|---|---|
| Refuse every write whose caller has closed its side | Not built: a client that half-closes would never be served |
| Have the loop notice its own pauses | Not built: it would miss the time in the listener's queue and in the lobby |
| Delay every first write for two minutes after a crowd | Not built: it costs each client that dials for each request 0.5 s |
| **Ask the kernel (`TCP_INFO`) for the input's age, and for how the handshake went** | Kept. It replaces the rule of two minutes |

The age counts against the time-out too, so an old write is refused even behind a balancer that passes on no close. A write on a slow handshake waits 0.5 s for its close.
The dispatcher looks for the callers of any request over 250 ms old before it sends it.

On processes, a gateway was paused under 1,000 deposits whose callers then left. On waking ee73f9b paid all of them, and the fix none.

**Cost:** one system call for each write, and one in 250 ms for each slow request. Pipelined requests needed [more](pipelined-after-a-pause.md).

**What no gateway can do.** A pause may fall between the last look and the write to the socket, which lets one turn's requests go late. The network, or a paused router, can delay a request
in the same way, and a lost close looks like a caller who waits. Only a deadline that the store could read would end that, and it needs clocks that agree. Cancelling the key does end it.

**Tests:** `TestAPausedGatewayRunsNoWriteWhoseCallerHasGone` (ran 7 writes for one caller, and 6 with TLS), `TestARetransmittedWriteWaitsForTheCloseBehindIt`, and
`TestAWriteHeldThroughAPauseIsNotSentForACallerWhoHasGone`. The second replaces the event loop's test of the two minutes, which had no retransmission in it.
