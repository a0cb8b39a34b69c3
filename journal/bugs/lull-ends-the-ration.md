# After a lull, a full host let in a whole burst

**Found by** `TestAFullHostRationsNewClientsThoughTheLoopIsIdle`, which failed once on a crowded machine. With a sleep of 3 s before its fourth dial it failed 2 of 2 runs: 93 and 75 clients were let in, where 16 may be.

**Cause.** A loop asked whether its host was full only while clients were coming or waiting, and took not asking for a no. So 600 ms into a lull it had caught up. It then needed 200 ms to fall behind again, which is enough for a hundred handshakes.

| Option | Verdict |
|---|---|
| Always ask | Not built. Every gateway would time its router 20 times a second, even when idle. |
| Remember the last answer, and ask again when clients come | Not built. A timing holds for 250 ms, so the first answer after a lull is always no. |
| Ask while the last answer was yes | Not built. One prompt round trip would end the ration. |
| **Ask while the loop is behind** | Chosen. It needs no new state, and the loop catches up only on answers that it has had. |

**Cost.** A gateway that is behind times its host's router every 50 ms, though no client is new. It stays behind for as long as its host is full, as it already did if a client came every 400 ms. Neither was measured on the overload rigs.
A host that first becomes full during a lull still takes 200 ms to show it, as any overload does.

**Test.** `TestAFullHostsRationOutlastsALull` runs on a clock of its own, and fails without the fix. The first test is unchanged, and with the sleep it now passes 5 of 5 runs.
