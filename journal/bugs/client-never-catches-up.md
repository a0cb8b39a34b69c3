# A Go client that had fallen behind never caught up

**Found by** the soak. Once its callers were behind, they shared their cores among so many attempts that all timed out and were retried.

**Fix.** A client bounds its attempts in flight, and further calls wait their turn. [The soak](../soak.md#the-clients-backlog) has the options and the figures. The bound brought [a bug of its own](waits-stall-the-client.md).

**Test.** `TestACallerThatHasFallenBehindCatchesUp`.
