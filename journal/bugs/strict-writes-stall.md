# Many writes with a strict UnmarshalJSON stalled store after store

Ended by [declared versions](../message-versions.md). The trials below went with that change, and the tests that were expected to fail now pass.

**Found by** an independent tester of [the earlier fix](strict-type-stalls-stores.md), on real processes. It was in no release.

**How it showed.** 60 callers each placed one order of 3.4 KB, whose type refuses unknown fields. Homes were failed over as stalled in turn, and other ids took no write for 10 s.

**Cause.** Each set of member names was a kind of object, and each kind cost six readings of the whole order. Only 4 MiB for each call bounded that, while admission counts a write as cheap.
More deeply, every part of every message was tried, though nearly all are plainly read.

| Option | Verdict |
|---|---|
| Plant an unknown field in many places at once | Not built. A refusal proves only that one of them is strict. |
| Remember what a type has refused | Not built. A value can choose the variant, and a sender's verdict would depend on what its process had seen, so a message could pass there and wait for ever at its receiver. |
| Raise a write's `Cost` | Not built. A gateway cannot know what the function will send. |
| Encode what was read, and try only what does not come back | Built, and taken out again: see below. The order was decoded twice, where it had been decoded 492 times. |
| **One budget of 16 times the message, plus 4 KiB** | Chosen. One sorted list of suspects replaces the two passes. |
| **Stop at a refusal that names the unknown field** | Chosen. With the first reading shared, a strict object costs one reading instead of six. |

One run of each case, on three or four cores. No store stalled.

| Case | Longest gap in other ids' writes |
|---|---|
| The tester's script | 0.9 s (the tester saw 8 to 10 s; with the encoding it was 0.2 s) |
| 60 callers, and a type that used the whole budget | 0.6 s |
| 400 callers of that type | 1.2 s |

**Guessed wrong:** that encoding what a receiver has read is harmless. The next tester showed three bugs in it, each twice in two runs.

- A type with a link to its parent overflowed the stack, which no `recover` catches. One small message killed store after store.
- A type that resolves names to shared pointers encoded 1.1 KB into gigabytes, and stopped other ids' writes for 24 to 32 s.
- Lists that only contained a dropped field went first, and used up the budget. So 210 of 210 new fields were lost.

An application never encodes such a value, and no limit can be put on its `MarshalJSON`. So nothing is encoded now, and lists and objects take turns.
Another tester's ring, which skips its closing point, was taken for a short array. An array also ignores one more item, and a ring does not, so that is tried too.

**Cost.** If the budget ends within a new kind of object that takes unknown fields, its untried members count as dropped, as they did at 4 MiB. So `Send` can fail for a wide type that breaks the manual's rule.

**Tests.** `TestTrialsAreInProportionToTheirMessage` and `TestAnArrayIsTriedBeforeObjectsOfManyKinds`. For the later finds: `TestWhatAReceiverHasReadIsNotEncoded`, `TestListsOfManyLengthsHideNoDroppedField` and `TestAListThatSkipsItsLastItemIsNoShortArray`.

## What is not checked

Suspects that the budget does not reach. Where one type reads the whole message, it reaches about 14 lists or strict objects, or about three lenient objects. New kinds go first.

That is less than with 4 MiB for each message, which stalled stores, and more than in 7952cbfe, which checked nothing.
Even a strict type can lose a grown array's items, behind some 14 other lists of different lengths, or of the same length under other names. Each list needs a reading of its own, so no budget in proportion to the message reaches them all, and to hold such a message would stop a sound program.
`TestNoArrayDropsAnItemBehindListsOfManyLengths` shows that, and is expected to fail.

The trials also compare values, so they find nothing in a type of which two readings are never equal, as when it keeps a function, a NaN or the time. An independent tester showed that with a message of 27 bytes, twice in two runs.
To hold every such message would stop a sound program, and nothing else was tried. `TestNoArrayDropsAnItemInATypeThatCannotBeCompared` is expected to fail.
