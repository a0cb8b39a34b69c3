# A final answer about a key, without paying

## The problem

After a 504, the lookup of a transfer said that none was sent, and 20 s later it was paid. The read was right: the write was in a log
and not yet committed, or still on a link. But no read can promise that a write will never come, so the only way to be sure was to send
the payment again. The checker and the simulator had no rule against this, since no promise was broken. Neither asked what a caller who
has changed its mind can do.

## Options

1. **Send the lookup through the log.** It then sees every write that has reached the home, and still none that is on its way.
2. **Give each write a deadline,** after which "not found" is final. It needs clocks that agree, and makes the caller wait.
3. **Let the caller take the key.** A cancel is a write under the same key, so the log orders it with every attempt at the payment, and
   the first one wins. It needs no new protocol, message or table.

We built the third, with a plain read beside it for callers who only want to look.

## Details that matter

- A cancel needs no account. With a 404 instead, the account could be opened and a delayed deposit applied.
- A cancelled key is stored as a decline with a new code, so the layout of the key table is unchanged.
- A cancel runs against the end of the log, and a lookup against the applied state. So a cancel reports a write just ahead of it, and is
  answered only when both are committed.
- A lookup of a missing account says `key_not_found`, since a key does not need one.

## How it is tested

Simulated clients look up, cancel and retry recent payments, and set a version on a tenth of them. Whoever is told a key's result must be
told the same one, and the ledger must agree for ever. Three planted bugs are caught by seeds 5, 2 and 3: a cancel that is not
recorded, one that overwrites an applied result, and a version check that lets a stale one through.

The reference load asks about 0.6% of its writes, a third of those with a cancel that races the write. In 25 s at 5,000 requests a second,
through a cut and a killed site, 18 cancels won and 73 reported a result, and 17 writes got `key_cancelled`. The check passed.
