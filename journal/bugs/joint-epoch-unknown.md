# A cell that served jointly named an epoch that it did not have

**Found** by two independent testers' checkers, with the members frozen in mid-move. Under a plan of epoch N the cell answered with `Cellgate-Epoch: N+2`. A request stamped with that got `unknown_epoch` and N.
If the plan was given up, `events` never listed N+2, or listed it for another plan and site.

**Cause.** The gateway sends to a plan with the epoch in which it would open, and named that epoch in the answer. It was a prediction, which had always come true by the time of an answer until plans could serve jointly.

| Option | Verdict |
|---|---|
| Serve a stamp of N+2 as well | Built first, in 9e98a1d. The header stayed false, and the stamp got `unknown_epoch` between a failed plan and the next |
| Name the gateway's own epoch for every early request | Every stamp that was learnt in a failover would be stale at once |
| List N+2 when a plan is given up | The members may have restarted, and cannot know that the plan served |
| **The store says that it answered before the opening** | Chosen |

**Fix.** A result that leaves before the cell is open comes with the store's route. That field was already in the reply, so routers of ee73f9b pass it on. The gateway then names that route's epoch, or its own at the time of sending if that is later.
`events` lists that epoch with the next home, which is the only store that takes writes in it. A request stamped N goes to the next home as N, and is served once that serves jointly.

A plan that serves jointly therefore takes requests of two epochs, which the first version overlooked twice. The simulator showed one: a request sent early to a failed plan was served by the next, and named the older epoch.
Reading on gave the other. A result that is not recorded under its key was taken to fence every attempt of an earlier epoch, so a write could be refused and then applied. An attempt of the plan's epoch at the same store now stays in doubt until its own reply.

No caller is now given N+2 before the record exists. A gateway that still has N holds such a stamp until it learns more, since the next home can open before the old pair hears of it.

A tester of the fix saw version 98 answered in epoch 9, and version 99 in epoch 7. Both were in flight as the plan opened, and each was named for its own attempt. Writes that a plan took jointly now keep its epoch (the trace `joint-opens`).
That left 1 in 4,562: a gateway that heard of the opening before the home named the later epoch. Having it name the earlier one would still let a write stamped N follow one stamped N+2.
So a request now says that its sender knows of the opening, and the home takes no more in the plan's epoch (`joint-overtaken`).

**Cost.** One comparison for each answer at the store. A gateway of ee73f9b beside upgraded stores still names N+2. A stamp from `stale_epoch` or `/v1/cells` is the controller's word,
and is called unknown while neither of the pair has heard it, as the API says; no answer has been served in such an epoch.

**In an upgrade.** A cluster of ee73f9b with routers at two sites was upgraded in the changelog's order, under reads and writes of which 40% were stamped. At five stages the members were frozen in two planned moves each.
Of 17,010 requests, 2,602 were answered jointly. Every answer's epoch and site were in `events`, none got `unknown_epoch`, no write was lost, and the longest took 4.6 s.
With the stores upgraded first, 132 of 8,805 got `unknown_epoch` for an epoch that a gateway had given.

**Tests.** The simulator fails any answer whose epoch is not that of a committed record with that store as its home. Without the fix that fails `TestACellInAPlannedMoveOutlastsTheQuorum`.
The traces are `stamp` in the gateway and `joint` in the store.
