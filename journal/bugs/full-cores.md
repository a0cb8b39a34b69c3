# On full cores, less is served through a cut than by c6eda86

**Found** in the runs on one machine, and shown by an independent tester with the whole lab on one core. Serving cells refused a caller for up to 139 s.
[Earlier fixes](storm-outlasts-surge.md#a-cut-on-one-full-core) shortened the waits, but a third less was served than by c6eda86, and nobody knew why.

All runs here are of five stores and five gateways, with the callers on two other cores, and site e cut off after 5 s. 256 more callers each repeat one write a second, four to a cell.
The machine's load average was 80 to 115 on 32 cores, and its speed swung. Each figure is one run.

## One core measures the idle cost

With no request at all, c6eda86's lab took 89% of the core, and d8ab982's 97%. The difference is the members: 25% against 32%. In a profile under load, their loop was 7.8% of all samples against 14.9%, mostly in judging and deciding.
So requests get what the scheduler takes from that work, and a small rise in it is a large part of their share. In three pairs of runs, d8ab982 served 60, 43 and 17% of what c6eda86 did.
No load fits there, and in both builds the longest that a cell's four callers all went without a write was about 30 s. That is the [unbounded tail](storm-outlasts-surge.md#open-until-the-redesign) of a lasting overload.

## Two full cores

At 4,000 requests/s both cores were full, nothing failed in either build, and no cell went over 1.7 s without a write. At 8,000, which is about all that they carry, no cell went over 7 s in any run.
But d8ab982 failed far more, and a build that never sets a limit did not: 1,025 for 20,347.

**Cause.** A trace of one store showed that its limits came from its own queue, and not from the delay on the way in. Its rounds took 50 to 150 ms, of which its requests took about 15, waits for the core included.
A batch is halved when it takes 10 ms, and has 256 requests at most. So it served 128 to 256 a round, or about 1,500 of the 2,000 a second that came. A smaller batch does not shorten such a round.
The queue then began a limit, and gateways spent the same cores on holding and refusing. c6eda86 sized its batches in much the same way; why it fails less was not traced.

Requests that failed, or that the generator had to drop, of 200,000. The builds ran in turn.

| Build | First | Second | Third | Longest gap of a cell, s |
|---|---|---|---|---|
| c6eda86 | 458 | 266 | 0 | 3.8 |
| d8ab982 | 19,775 | 34,221 | 3,427 | 4.9 |
| A batch may take as long as the rest of its round, up to 100 ms | 47,456 | 27,657 | 1,141 | 4.2 |
| That, and up to 1,024 requests | 3,485 | 8,293 | 673 | 3.5 |

With batches fixed at 256, one longer run lost 17,457 for 32,443.

## Open until the redesign

This was so in 37f6551. [Shedding by bands](../shedding.md) has since replaced the law, and the tests named here pass.

The last design was better each time, but still behind c6eda86, and it was not kept. It lengthens the rounds of any store whose peers' messages take long, which a full one-core machine's do.
Long rounds are [what makes hurried callers' writes late](storm-outlasts-surge.md#on-processes-writes-were-late-after-the-queue), the model of overload has no such batches, and this machine was too unsteady to show the price.
Timing a batch by the thread's CPU time would leave dedicated machines alone, but would miss a wait for the disk. It was not tried.

**Tests:** `TestAStoreThatSharesItsCoreKeepsUpWithALoadThatFits` is expected to fail. `TestACutAtStarvedStoresStopsNoCell` holds the part that is met.
