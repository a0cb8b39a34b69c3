# Keeping "never applied" true while resending

## The problem

A gateway resends writes: after a switch, after a lost message, and through a third site. The API promises that after a
409, 429 or 503 the request is never applied, and that after a 404 its key is unused. The last store's answer does not
show that, since an earlier attempt may sit in a sealed log or still be in the network.

## Options

These were reasoned about, not measured.

| Option | Verdict |
|---|---|
| Never resend a write | True, but every write in flight at a cut becomes a 504. The target is no failed request. |
| Answer 504 unless the last attempt has a recorded result | True, but each write to a missing account in flight at a failover gets 504, and so does a stamped write that the store plainly refused. |
| Track each attempt (chosen) | One short list per request. A refusal waits up to 500 ms for the replies that would make it true. |

Three cases needed thought:

- **A missing account is not recorded under the key.** From a later epoch it settles earlier attempts: each is beneath it
  in the log or fenced out. From the same epoch it settles nothing, as the twin may land after the account is opened.
- **Merged callers.** A "missing account" from an attempt sent before a caller joined would be a stale read for that
  caller, so it is resent. Merging every equal write, not only held ones, was the first sketch. It was dropped because a
  steady stream of equal requests could then keep every such answer stale. `PUT` is never merged: its answer has a balance.
- **A repeated request.** If the network delivered one attempt twice, one copy could be refused and the other applied.
  Remembering attempt ids at the store would fix that; we rely on the transport never resending instead.

`unknown_epoch` needs the word of both home and standby, since no later epoch can serve unless one of them has learnt of
it. Asking the site's member was rejected: a member can lag just as a gateway can.

## Stamped writes at a cut

Every run with a cut showed one to eight 504s at surviving sites, even on a calm machine. They were the writes that carry a
client's stamp, 0.2% of the load. In flight to a lost home they may not be resent, so their doubt could never clear. The API
allows 504 there, and we could have stopped counting them. Instead the gateway sends an *inquiry* in the new epoch: an entry
that changes nothing and returns what is recorded under the key. It goes through the log, not the read path, because after a
change of record that keeps the home, the old attempt may be appended and not yet applied.

An outside checker later caught the inquiry mislabelling. A key was cancelled in epoch 36, and a write stamped 35 went to a cut-off home. The inquiry found the cancel, and the caller got
`key_cancelled` "from epoch 35", in which no store had seen the request. Our own checks never asked where a refusal came from. An inquiry now reports only the write's own result, so this gives 409.
One doubt stays: an identical call with the same key may have made that result in a later epoch. Stored results have no epoch, and 504 for all would bring back the failures above.

## Evidence

`internal/gateway/route/testdata/doubt`, `merge` and `stamp` trace each case. `TestRefusedWritesAreNeverApplied` runs 300 seeds of
loss, reordering and switches against a model store.

Four bugs were planted with `go test -overlay`. The traces caught all four. The seeds caught ignoring doubt, and taking a
sealed home's answer for a refusal. They missed settling within one epoch, and the merged stale read.
