# A host that filled with requests was failed over

**Found** in the runs on many machines, and put into a trace by the author of the overload tests. The machines are 90% busy, and one fills. Its store does 70% of the median's work with 30% of its CPU time, and lost all its cells to machines that had no room for them.

**Cause.** A strained store was [slow](../slow-stores.md) at half the median's CPU time, unless it did twice the median's work. But on a small host packets take the core first, so a full host's store gets little CPU time too.
"Twice the median's work" stood for "as much as a full machine does", and that holds only while the median machine is far from full.

| Option | Verdict |
|---|---|
| Report the kernel's time for packets | A tunnel is another process, and looks like any neighbour. It also needs a new field |
| Ignore CPU time while the machines are busy | Real ones were 84% busy at the usual load, and their starved stores did 0.14 to 0.75 of the median's work. Only those under 0.25 would move |
| **Compare with what the median machine would do if it were full (kept)** | That is its work divided by how busy it is, which beats already say. Little CPU time counts only with at most half of that |

**Cost.** Among machines that are 90% busy, a starved store that still does over 56% of the median's work keeps its cells, and is left to the planner. On real machines full stores did 0.6 to 1.6, so the two cannot be told apart there.
Nothing changes while the median machine is under 25% busy. It was not run on small machines.

**What that missed.** A reader of the change asked about a store that is only a standby. The homes decide how many entries it gets, and it takes them all, late. In the lab, stopped for five sixths of the time, one did
0.36 to 0.84 of the median's work on a fifth of its CPU time. Among full machines that passed for full. In a trace its cells' writes then waited 600 ms for ever, which is just short of a late path.
The comparison now applies only to a store that is home to a sixth of its copies or more. Leaving any other costs little, as the spares that replace it already get the same entries.

**Tests:** `TestAStarvedStoreThatIsHomeToNothingLeavesItsPairs`, `TestAHostThatFillsWithRequestsKeepsItsCells`, `TestAStarvedHostLosesItsCellsHoweverBusyTheRestAre`.
