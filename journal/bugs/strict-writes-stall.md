# Many writes with a strict UnmarshalJSON stalled store after store

**Found by** an independent tester of [the earlier fix](strict-type-stalls-stores.md), on real processes. It was in no release.

**How it showed.** 60 callers each placed one order of 3.4 KB, whose type refuses unknown fields. Homes were failed over as stalled in turn, and other ids took no write for 10 s.

**Cause.** Each set of member names was a kind of object, and each kind cost six readings of the whole order. Only 4 MiB for each call bounded that, while admission counts a write as cheap.
More deeply, every part of every message was tried, though nearly all are plainly read.

| Option | Verdict |
|---|---|
| Plant an unknown field in many places at once | Not built. A refusal proves only that one of them is strict. |
| Remember what a type has refused | Not built. A value can choose the variant, and a sender's verdict would depend on what its process had seen, so a message could pass there and wait for ever at its receiver. |
| Raise a write's `Cost` | Not built. A gateway cannot know what the function will send. |
| **Encode what was read, and try only what does not come back** | Chosen. We had [rejected that comparison](lenient-message-type.md) as a reason to refuse. As a reason to pass it is sound. The order is decoded twice, where it was decoded 492 times. |
| **One budget of 16 times the message, plus 4 KiB** | Chosen, for a type that does not encode what it reads. One sorted list of suspects replaces the two passes. |
| **Stop at a refusal that names the unknown field** | Chosen. With the first reading shared, a strict object costs one reading instead of six. |

One run of each case, on three cores. No store stalled.

| Case | Longest gap in other ids' writes |
|---|---|
| The tester's 60 callers | 0.2 s (the tester saw 10 s) |
| 400 callers, one name of size | 0.2 s (3.6 s) |
| 60 callers, and a type that encodes nothing of what it reads | 0.6 s |
| 400 callers of that type | 1.2 s |

**Cost.** A receiver's type is now encoded too, so its `MarshalJSON` is called. An error or a panic there only makes every part suspect.
If the budget ends within a new kind of object that takes unknown fields, its untried members count as dropped, as they did at 4 MiB. So `Send` can fail for a wide type that breaks the manual's rule and encodes little.

**Tests.** `TestATypeThatEncodesWhatItReadsIsNotTried`, `TestTrialsAreInProportionToTheirMessage`, `TestAnArrayIsTriedBeforeObjectsOfManyKinds` and `TestAVariantThatEncodesWhatItReadsDropsNoFieldLateInAList` fail without the fix.

## What is not checked

Suspects that the budget does not reach. Where one type reads the whole message, it reaches about 14 lists or strict objects, or about three lenient objects. New kinds go first, and among those, lists.

A type that encodes what it reads has no suspects but what it has dropped, so it is now checked at any length. One that does not is checked less than before.
Even a strict one can then lose a grown array's items, behind some 14 other lists of different lengths, or of the same length under other names. Each list needs a reading of its own, so no budget in proportion to the message reaches them all, and to hold such a message would stop a sound program.
`TestNoArrayDropsAnItemBehindListsOfManyLengths` shows that, and is expected to fail.
