# A slow lookup kept a site at its old address, and a dead address hid a live one

**Found by** an independent tester of b12e7723. Site c came back under its name with a new address, while the first of two name servers was silent and `resolv.conf` had three search domains.
Two minutes later the others still dialled the old address, and all 256 cells lacked a spare. The log said only "no route to host".

**Cause.** A lookup belonged to the dial that began it. For a known name the dial gave it 1 s and then cancelled it, so no lookup of over 1 s ever ended. That one took 1.2 s: 300 ms for each search domain.

| Option | Verdict |
|---|---|
| Wait longer | Every dial pays it while the name servers are down, which is when a site has just been lost. Some lookup is always longer |
| Forget the addresses after a failed dial | A peer that restarts while the name servers are down could not be found again |
| **Let the lookup outlive the dial** | Built. There is one at a time for each name, for up to a minute, and the next dial has its answer |

With one shared lookup, a name server that returned would have gone unheard until the system's resolver tried again. So the hasty lookup now repeats each second. An error says when an old address was used, and why.

On real processes, with the tester's name servers: the site was in use 13 s after its return, against never.

## One dead address of several

Addresses were tried in turn, each for the whole timeout. A command gives a member 3 s and a connection 5 s, so with a dead first address it never reached the second. A node reached it, but lost a second at each dial.
If the first address accepted and then hung, or was now another machine's, a node never got past it either.

Attempts now start 250 ms apart, as in RFC 8305. `net.Dialer` does that only between IPv6 and IPv4, and only for a lookup of its own. A command's race includes the TLS handshake, since it dials only once.
A node's does not, as its handshake has effects: it marks the address, which then goes last for a minute. Rotating the addresses at every dial was rejected, because it would undo the order that a name server chose.

| Eleven real nodes, each name with a bad first address | b12e7723 | Now |
|---|---|---|
| It drops packets | No command reaches a member | Up in 2.2 s; `status` takes 0.3 s |
| It accepts and hangs | The same | Up in 27 s, as each node waits out a handshake for each port; `status` takes 0.3 s |

**Tests:** `TestASlowLookupEndsAnOldAddress`, `TestADeadAddressHoldsUpOneDialBrieflyAndThenNone`, `TestAnAddressThatAcceptsAndSaysNothingIsPassedOver`.
