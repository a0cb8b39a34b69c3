# A withdrawn token still pays, and reads

**Found by** three testers and a reviewer, all models, on 068a7675.

| How it showed | Before | After |
|---|---|---|
| A site is down while `apply` ends a token. Its member, store and gateway then start together, 90 ms from the rest | 220 transfers, in 11 of 20 starts | None in 10 |
| 20 transfers are held for a dead home. `apply` ends their token, and the cell reopens 10 s later | All were applied | None. All got 504, as the gateway had tried the dead home |
| A request for events is waiting when its token ends | It was given a later deposit | 401 |

By reading, the same held for requests that wait for a token's rate or for room among long pages, for the query that follows `Cellgate-Wait`, and for a token that expires or loses a right.

**Cause.** A token was checked once, and a request can last a minute. One rule covered a gateway's start: refuse all that is held if the roster changes before the first message. But that message may come from a node that is just as far behind.

| Option | Verdict |
|---|---|
| Check again before each attempt | Needed, and not enough: the gateway sends before the true roster comes. |
| Send nothing until the gateway is ready, or has heard from the home | Not built. It covers a start, but not a gateway that was paused or cut off. Behind routers, or through a relaying store, a message can also pass the roster. |
| A store refuses any attempt that was checked by an earlier revision | Not built. Each `apply` would hold up all traffic until the last gateway had parsed the roster. A store on a longer fork would refuse routed gateways for good. |
| **The first, and a store refuses an attempt whose revision is on its own line, and from before the last change of tokens or revocations** | Chosen. It is the fence that epochs already are. |

**Fix.** An exchange keeps its token's hash and the roster that passed it. The dispatcher has each attempt vetted (`gateway/vet.go`), and a read is checked once more when its result comes. A denial is a refusal like any other, so it becomes 504 while an attempt is in doubt. A write that has been served keeps its 200.
From version 3 an attempt names its roster (`msg.Request.Roster`). `spec/founding/token.go` has the three rules, each with a mutant. The rule for a gateway's start is deleted.

A router that starts on an old roster likewise took a revoked gateway's requests, and so did a store that relays. A thief can name any roster, so both now lower the name to that of the roster which last let the connection in. And a member or a store that dials sends its roster ahead of any message, as one that is dialled did. It used to follow up to 0.5 s later, by when a returning store may have a cell.

**Cost.** Three bytes a request, and a comparison at each end. When tokens or revocations change, requests that are on their way to a store which has the roster first are sent again, about 40 ms later.

**A wrong guess.** The held transfers were expected to get 401. Under `hold --failover` the route still names the dead home, so each had an attempt whose fate the gateway cannot know.

**Left.** Before version 3 no attempt names a roster, so the first case remains until `upgrade finalize`.

**Tests.** Those of `internal/gateway/vet_test.go`, `TestARequestThatWasCheckedByOldTokensReachesNoCell`, `TestDeniedWritesAreNeverApplied`, `TestARequestNamesNoBetterRosterThanTheOneThatLetItsSenderIn`, `TestAStoreThatIsDialledGetsTheRosterBeforeAnyMessage`, `TestAStoreTurnsBackOnlyWhatWasCheckedBeforeTheTokensChanged` and `TestNoWriteGoesInOnceItsTokenIsReportedWithdrawn`.
