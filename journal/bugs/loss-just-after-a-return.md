# On three sites, a loss just after a return took 3 s

**Found** by the drill `three-sites`, in which a cut 0.8 s after a heal took 3.6 s to mend. A sweep in the simulator, over counts of sites and the time since the heal, showed it on four sites too, and a second bug beside it.

| Worst outage, simulated | Before | After |
|---|---|---|
| Three or four sites; the loss 0.3 or 0.8 s after the heal | 3.0 to 3.4 s | under 0.5 s |
| The same; one link came up 0.5 s late, and its site is lost 2 s after that | 1.3 to 1.4 s | under 0.5 s |
| Five sites | 0.40 to 0.49 s | the same |

**Causes.** With fewer than five sites, a verdict can need the members that have just come back.

1. They give every site [3 s to connect](late-site-after-no-quorum.md), even one that they have heard in the first second.
2. They learnt the wait for a late link as a gap in its heartbeats, and doubled it. That lasted for tens of seconds.

**Fix.** A member that would suspect a site but for that grace says that it is *unsure*. Unsure members count towards a verdict if another member suspects the site outright, and none outside the site hears it. No gap is learnt from a stream that may be connecting.

| Option | Verdict |
|---|---|
| End the grace once a site is heard | What is heard first may be the backlog of a connection that is about to close, and it leaves out a site lost before it was dialled |
| Second any member's suspicion | On five sites, one cut link and two sites that return together would fail a live site over. `TestASiteThatIsDialledLateKeepsItsCells` has that case |

**Cost.** On three sites, for about a second after a heal, one member's false suspicion is enough for a failover. When all five members have been without a quorum, the 3 s stand.

**One case was slow at first.** Of 28 on seven sites one took 625 ms. Its slowest callers were at the site that had been back for 0.3 s, whose gateway got the routes late. We take it that a subscription had lapsed in the cut.
Since [the later work on the outage](../outage-on-real-tcp.md), all cases on seven and nine sites are within the bound, and the test has them. Which change did that is not known.

**Test.** `TestASitesLossJustAfterAnothersReturnCostsLittleMore`.
