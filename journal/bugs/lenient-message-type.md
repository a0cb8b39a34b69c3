# A type that read itself dropped a later version's field

Ended by [declared versions](../message-versions.md). The trials below went with that change, and the tests that were expected to fail now pass.

Recorded when [messages were fitted](fitting-a-map.md), and left to the application's author.

**How it showed.** An older store ran a message without its new field, if the field was within a type whose `UnmarshalJSON` ignores what it does not know. Most hand-written ones do.

**Fix.** `Receive` gives each such type an empty object, and one with an unknown field. If both are read alike it panics, so the program does not start. The manual already asked for such types to refuse.

| Option, argued and not built | Why not |
|---|---|
| Encode what was read, and compare | A type need not encode what it reads, and a new default would hold a message up for ever |
| Try each message without each of its fields | Quadratic in a store's worker, which was the earlier bug |

**Left by that.** A type that refuses `{}`, and yet ignores unknown fields, passed.

**Cost.** A program with such a type must change it. None on a request's path.

**Test.** `TestAReceiverThatWouldDropALaterVersionsFieldIsRefused`.

## Trying a type with the message itself

A real message is a text that such a type takes. So each object beneath an `UnmarshalJSON` gets a further member, and is read again. Only if that changes nothing is each of its own members given another value, and one that makes no difference has been dropped.
Objects with the same names are tried once, which is what keeps it from being quadratic: a list of 10,000 items is read about ten times. Decoding stops at 4 MiB, so a lenient object can still hide behind very many others of different names, within one such type.

A tester had noted the same loss in a Go array that has grown, whose further items `encoding/json` drops. The sender now cuts those that its own receiver lacks, and a receiver refuses any others.
Messages that 7952cbfe has fitted lack a new mark, and are read as before, or one with such a surplus would wait for ever.

**Cost.** Three bytes in each message. One whose type has an array or an `UnmarshalJSON`, other than a time's, is parsed once more, and those parts at least twice more.

**Tests.** `TestAReceiverThatDemandsOneFieldAndDropsOthersIsRefused`, `TestAMessageWaitsOnlyIfItsReceiverWouldDropAPartOfIt`.

## A type that reads itself through a map

**Found by** a reading of the code, and shown by a unit test.

**How it showed.** An `UnmarshalJSON` decoded into a `map[string]string`, and picked out the names that it knew. It passed both trials, and a message ran without its new field.

**Cause.** The unknown field was given the value `1`, and then `"?"`. A map refuses one of those for its kind, and that was taken for a refusal of the name.
We first looked at types that stand *within* a map. Those were already tried.

**Fix.** The further member gets the first value that the type takes, of `1`, `"?"`, `true` and two of the object's own. A member has been dropped if it is read alike under its own name and an unknown one, with its own value and each of those.

**Cost.** A strict type is read up to six times for each kind of object, where it was read twice, so the 4 MiB cover a third as many kinds.
A lenient type's known field is taken for a dropped one if it is zero, and so is every value tried that the map takes. `Send` then fails, and names the type.

**Test.** `TestATypeThatReadsItselfThroughAMapDropsNoField`. Without the fix, all seven kinds of map drop the field.

## An array beneath a strict type

**Found by** an independent tester of applications, on processes.

**How it showed.** A payment's parts grew from `[2]int64` to `[3]int64`, within a type whose `UnmarshalJSON` refuses unknown fields. The payer was told 123, and an older store credited 120.

**Cause.** No option of `encoding/json` refuses an array's further items. We compared lengths only where we could see the array's type, and beneath an `UnmarshalJSON` tried only objects.

**Fix.** Lists are tried too, by their lengths. One has lost its last item if that can be `1`, `"?"` or `true` with no effect, and its first cannot.
Leaving the last item out, or adding one, would have taken a set, or an array that ends in a zero, for one that drops items. The first item spares a list that is ignored whole.

**Cost.** Two or three more readings for each kind of list, out of the same limits, so the second pass reaches fewer objects. A sender cannot cut such an array to fit its own receiver, so `Send` fails if it is too long.

**Test.** `TestAnArrayBeneathAStrictTypeDropsNoItem`, which fails without the fix.

## A tagged union

**Found by** an independent tester of that fix, on processes.

**How it showed.** A message had a card's leg and one in cash, each with a tip. An older store knew of tips only for cards, and credited 310 of 330.

**Cause.** Objects with the same names were tried once. But a value can choose which members are read.

**Fix.** A second pass tries every object, for up to 64 times the message's size and within the same 4 MiB. Keying the first pass by text would have let a long list hide another kind again.

**Cost.** That much more decoding, for a message with two like objects beneath an `UnmarshalJSON`. Many messages together [stalled stores](strict-type-stalls-stores.md), until a call's trials were bounded too.

**What is left.** Each trial reads the whole of the outermost type that reads itself. If that holds the list, the second pass reaches only about its first dozen objects. No bounded trial can prove such a type strict, so the manual still demands that of its author.
The two passes and their limits were [later replaced](strict-writes-stall.md) by one budget.

**Test.** `TestNoVariantOfAUnionDropsAFieldThatAnotherHas`.
`TestNoVariantDropsAFieldLateInAListThatReadsItself` shows what is left, and is expected to fail.
