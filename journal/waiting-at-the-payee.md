# A wait at the payee's cell

**The problem.** A transfer with `Cellgate-Wait: settled` took 322 ms at the median, and a plain one 106. The network alone accounts for 250, since the news went back to the payer's home and was committed there. Asking the payee's home has a floor of 180. Some 50 ms more were two waits for the pulse.

## What each change gains

`BenchmarkSettled`, with the whole lab and its callers on four cores of a busy machine. Each cell has the runs' medians, and then their p99s, in ms.

| | 500/s | 3,000/s | Regions, 500/s | Regions, 3,000/s |
|---|---|---|---|---|
| Before (ee3f01f7), three runs | 322 to 323; 478 to 496 | 348 to 362; 526 to 538 | 255 to 256; 378 to 381 | 283 to 300; 407 to 431 |
| No pulses (c5c38f69), two | 275; 431 to 436 | 293 to 294; 453 to 454 | 205 to 207; 327 to 330 | 227 to 230; 346 to 347 |
| And at the payee (25136cf8), three | 192 to 195; 282 to 292 | 208 to 214; 305 to 350 | 153; 243 to 250 | 167 to 172; 256 to 263 |
| And no gap between outbox packets, one; not kept | 189; 284 | 208; 308 | 148; 232 | 167; 260 |

The aims were 200, and 150 within regions. The second is missed by 3 ms, which that gap of 25 ms costs. A store with over eight threads has no rounds, so the gap is all that gathers its outbox's packets. Closing it only for watched messages would need a flag that the store can see.

One earlier run of the last row collapsed for a minute, with even the members unable to dial each other from its first second on. The machine's load was near 50 on 32 cores then. It did not come back, and a pause of the whole lab for 3 s under the same load ended well, before and after the change.

## No pulses

A kept read now runs in the flush that applies its key, and no settlement is put off while any read is kept. The pulse had a purpose: a thousand waits on one key must not run at each write. So only a read's first four runs are prompt.

## At the payee

The payer's cell then knows less than the caller. It could show `pending` after `completed`, or decline a close for good.

| Option | Verdict |
|---|---|
| The payer's home answers on the acknowledgement, before its own commit | A floor of 200, and its successor would still say `pending` |
| Every pending status asks the payee's cell | Each transfer to a closed cell would get 503, also for callers who never wait |
| The status waits at the payer's until the transfer settles | Less code, but a closed payee costs the whole time-out, and a backlog gives 503 |
| **The message is marked as watched, and only its status asks** | Built. The mark goes with the message, so no ledger row or account changes |

`spec/watch` has the rules. With one removed at a time, the simulator's markets broke within 25 seeds for four of five; only a directed test notices a declined close. With all, 400 seeds and 12,167 waits passed.

**Proving a credit.** The payee's cursor says that a message was handled, and the lack of a rejection that it was paid. But a search for an absent row of history needs the standby's check, which would give back the round trip. So a hot row says how far the rejections of watched messages reach, and is written only at one.

**A close** is refused, not declined, unless an unwatched transfer is seen to be pending. The first version looked among the outbox's messages in memory, and an old test showed that a backlog then turned 422 into 503 for callers who never wait. A flag in the account would do, but an account's row must follow from its other rows. So it reads the last hundred entries.
A transfer that empties its account is not watched, since a close so often follows.

**What is left.**

- A close just after a watched transfer and a withdrawal can get one 503, since the payer's cell gathers acknowledgements for up to a pulse.
- A watched transfer counts toward the balance limit until it settles. It takes 2^52 of inflow in that time to notice. Holding back an arriving credit for it could deadlock two cells.
- A force that loses the payee's verdict can change the ending that a wait told.

## The Go client's hedge

Its longest write in a site's loss was the 0.6 s before a hedge, and then a write. A plain 0.3 s would double every request that an overload slows. So the early hedge needs a gateway that has answered no call for 150 ms. A client with one call at a time cannot tell, and does hedge at 0.3 s.

`drill lost-callers`, three times each in turn: a cut went from 0.74 to 0.77 s to 0.48 to 0.50, and a freeze from 0.79 to 0.83 s to 0.49 to 0.52. With the leader's site cut, two runs of `bench --cuts 2` gave 0.50 and 0.58 s, beside outages of 0.52 and 0.58. So the aim of 0.55 is missed only where the outage itself is longer.

## What a caller can notice

- The payee's cell says `completed` before the payer's has heard. Until it has, that transfer's `GET` asks the payee's too, and gets 503 if that cannot answer. A close that only such transfers hold up gets 503, and its key stays unused. They also count toward the payer's balance limit until then. So a transfer from a balance of 2^52 or more waits for the payer's cell, as does one that empties its account.
- A returned transfer and its `transfer_return` have a `reason`: `account_not_found`, `account_closed`, `account_frozen`, `currency_mismatch` or `balance_limit`, whichever applies first. It is `quarantined` if an operator has dropped the credit. There is none if an earlier release rejected it, or a force made the payee's cell skip it. A return is never refused.

## Waits that filled the client

The Go client bounds its calls in flight, and at first each repeat of a wait took a place as a new call. So transfers to one closed cell could keep all others out.
In a test with ten places and waits that were held for 4.5 s, a deposit to a sound cell took 3.6 s beside 10 such transfers, and 17 s beside 40. Beside 100 it got `ErrOverloaded` after 30 s. With the real 4,096 places, about 140 such transfers a second for each core would fill them.

Once the debit is known, a repeat now takes no place, like a wait for events. In the retries' places it would have kept out the calls that flee a lost site.
Repeats still end with `RetryFor`, and only a call that has had a place leads to any. Test: `TestTransfersThatStayPendingLeaveRoomForOtherCalls`.
A first attempt keeps its place while a gateway holds it, for up to 5 s, so about 800 calls a second for each core to closed cells still delay the rest.
