# Drains that never ended, and cells that moved in circles

**Found by** an independent tester of the controller, on ee73f9b, in three forms.

| Faults | How it showed | Cause |
|---|---|---|
| One store dead, another drained | Some cells changed their spare twice a second, and the drain never ended | The interim plan ruled a store out because it had just become the spare, and so chose another |
| A link cut, and one end evacuated or drained | 25 cells stayed, with two copies, "waiting for the spare to catch up" | The path from the home was checked only for stores that the record did not name |
| A link cut, and two drains | A cell changed its pair every 10 to 30 s | The path was checked from the present home, and not from the one that the first step made |

**The common cause** of the last two was that a cell took one greedy step at a time, with no look at the rest of the way. Only a home can fill a spare, so across a cut link the order matters.

**How wide it was.** `TestThePlannerComesToRest` draws two to four lasting faults and commands on the controller's own code with puppet stores. It demands 70 s without a move, and then searches by itself whether
any cell could still get three copies within the constraints. The old rules failed all four written cases, and 22 of 100 seeds.

**Fix.**
- Where a move crosses a cut link, a breadth-first search finds the shortest order of copies and switches (`failover/route.go`). A cell sets out only if one exists. Other moves keep the greedy step, which costs less and is enough when all links work.
- A cell that must leave its pair stays with the spare that it is filling.
- If only the standby reaches a third site, the two swap roles. A swap for balance does not cut a spare off.
- A cell that no route can take off a drained store says `blocked`, with a remedy.

Remembering each cell's interim choice was rejected by argument: a new leader would choose afresh, and the choice would still ignore the path.

**What was guessed wrong.** Swaps for balance were first barred across any link on probation. After four sites had flapped, one store then had 111 homes, against 87. They are now barred only where the link is cut now, and the present home's is not.

**Cost.** Under partial cuts a few more cells swap roles once (12 or 13 in the traces `lag` and `partial_cuts`), and gain a third copy by it. In one case of `partial_cuts` the fullest site has 101 homes where it had 93.
