# A stalled commit was taken for an overload

**Seen.** The drills `rough-ready` and `rough-ready-routed` often failed with 1 to 33 answers of 429, at 1,000 requests a second. They lose 2% of packets at twice the usual delay.

**Cause.** A home stops writes while its oldest uncommitted one is 2 s old, and it called that `Overloaded`, which a gateway passes on at once.
A trace of the refusals showed ages of 2.0 to 2.35 s, only 0 to 14 entries waiting, and a standby that had answered within 0.2 s.

The stall is TCP's, as the lab models it. At a round trip of 360 ms, a packet that is lost twice holds up its connection for about 1.6 s. The commit's own round trip, or a third loss nearby, makes up the rest.
One packet in 2,500 is lost twice, so a run has many such stalls. While the standby is silent the home says `Unavailable`, which is retried. The refusals came just after, when the first late answers had arrived and the rest had not.

**Fix.** An old commit gives `Unavailable` too. Writes still stop, which is what protects a thin link, and gateways hold them and try again. The store also no longer tells the controller that it is shedding. The trace `stalled-commit` has the case.

**Not chosen.** The number of entries that wait cannot tell a stall from a thin link, since fifty cells share the link and each has few. The last round trip cannot either, as the first answers after a stall are that late.
The cost is that a write which a thin link keeps out until its time-out gets 503, where it got 429 at once.
