# A message declares its version, and no decoder is probed

## The problem

While an application's versions are mixed, an older store must not run a newer one's message without part of it. `encoding/json` can refuse an unknown field, but not an array's further items, and it cannot see into an `UnmarshalJSON`.
appkit found out by decoding each message again with changes, in the store's worker. That [missed cases](bugs/lenient-message-type.md), [stalled stores](bugs/strict-type-stalls-stores.md) [twice](bugs/strict-writes-stall.md), and ended with a budget of 16 readings and three tests that were expected to fail.
Whether a function ignores part of its input cannot be decided by trying it. Its author knows.

## Options

| Option | Verdict |
|---|---|
| Forbid such types | Ends decimals and tagged unions, which money needs |
| Hash the type's shape | Cannot see into a method, and cannot tell later from earlier |
| One version for the whole application | Every release would hold up every message until its last store is done |
| A method on the type | Cannot be added to `[2]int`, or to another module's decimal |
| **A number on the receiver, required where the decoder cannot check** | Chosen. The promise is exact, on one condition: that the author raises it |

Plain types keep `DisallowUnknownFields`, with or without a number. A type that reads one string, as a UUID does, needs none though it is an array.

## Beside b12e7723

That release passes over a mark that it does not know, and would run the message. So version 1 is written as no mark, which is also what every stored message has, and a higher one is refused until the cluster is finalized. The refusal leaves the key unused.
Until then messages also keep the mark that has that release probe them, since [an author may change the type and write `Version(1)`](bugs/grown-array-meets-b12e7723.md).
A name such as `pay@2` would have made that release wait without any such rule, but a cluster that then went back would keep those messages, and all behind them, for good.

## Fields that the sender's own receiver lacks

`Send` has always let a program send more than its receiver takes. It cut the surplus out of the text, by building stand-in structs to learn `encoding/json`'s rules. To refuse any surplus would have turned sound programs' writes into 500s after an upgrade.
Encoding the receiver's type in place of that was shorter, but [failed by the message's values](bugs/send-fails-on-an-empty-list.md), so the cutting stays. It runs none of the application's code.

## Gain

A message is decoded once at each end, where one with such a type was read up to 16 more times at each. The mark costs 4 bytes, from version 2 on.

## Tried on processes

A payment's parts grew from `[2]int64` to `[3]int64`, within an `UnmarshalJSON`. Each step made 60 payments on three stores.

| Stores | Paid so far | Credited | |
|---|---|---|---|
| b12e7723 | 7,200 | 7,200 | |
| One at version 1 | 14,400 | 14,400 | |
| One at version 2 | 20,400 | 20,400 | It refused 10 as `not_finalized` |
| Finalized; one at version 2, two at 1 | 27,663 | 25,941 | 14 payments waited, and `status` showed `messages_stalled` |
| All at version 2 | 27,663 | 27,663 | |

## What is left

An author who forgets to raise the number gets no protection within such a type. A write's input has no version: there an `UnmarshalJSON` must still refuse unknown fields itself.

**Tests:** `message_test.go`, with the three that were expected to fail, and messages that b12e7723 stored.

## Details

- A repeated request gets its first answer, but for a key that the second release recorded. It matches only under the same struct, or if the body gave every field in order. Any other request with it gets 409 `key_unmatched`, whose member `result` has the key's answer.
- A message needs no version for a `time.Time`, a `json.RawMessage` or a `big.Int`. Any receiver may declare one all the same.
- Until an upgraded cluster has had `upgrade finalize`, a write that sends a version above 1 gets 409 `not_finalized` and leaves its key unused, and a receiver that sends one waits.
- `Send` leaves out the fields that its own program's receiver lacks, and the items past the end of its arrays. The rest keeps its text.
