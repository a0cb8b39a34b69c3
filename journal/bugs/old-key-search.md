# The search for a key of ee73f9b stalled stores, and could match another request

**Found by** an independent tester of the clients, in [the guesses](key-reused-after-upgrade.md) at what an earlier struct made of a body.

## The stall

A write with a map of 4,000 structs was repeated after the struct had gained eight fields. It got no answer in 25 s, other callers failed, and 179 to 256 cells were failed over.

**Cause.** Each key of the map gives its fields paths of their own. Those that the body lacked were kept in a list, which was searched for each of them. The bounds on guesses did not cover that.

**Fix.** They are sets, so a guess takes time by the input's size. A bound on the paths would also have ended the stall, but have lost the guess without all of them, which is the likeliest.
For the same reason no guess could drop one field from every value of a large map and keep another. A second search now goes by names alone.

**Cost.** A miss takes up to half as many guesses again. A large input leaves room for few, so the tester's repeat gets the `key_reused` of the known issue, at once.

## Another request's answer

Under a key that had paid one entry of a `map[time.Time]int64`, a body with a second entry got 200, and was not applied. ee73f9b answered 422.

**Cause.** The caller wrote `00:00:00.000Z`, and Go `00:00:00Z`. So the entry seemed absent from the body, and a guess dropped it.

| Option | Verdict |
|---|---|
| Guess only if each of the body's paths is in the input | Loses the true repeat that spells out an empty `omitempty` field |
| Drop only zero values | An entry of a map counts though its value is zero |
| **Decode the guess that matches, and demand the same input** | Chosen. It costs two decodings, and only on a match. A store that lacks the operation cannot check |

**Tests:** `TestTheSearchForAReleasedKeyEndsSoonHoweverManyFieldsAreAbsent`, `TestAReleasedKeyOutlastsAFieldThatTheValuesOfAMapHaveGained` and `TestAReleasedKeyIsNotAnotherRequestsForAnEntryThatIsRespelt`, which all failed.

## A regression of the check

An independent tester of this fix added a field whose type refuses its zero value, as an enumeration does. The gateway's encoding then could not be decoded again, so the right guess was turned down, and a true repeat got 422.
A guess now also matches if it decodes to that encoding itself. `TestAReleasedKeyOutlastsANewFieldThatRefusesItsZeroValue` shows it.

## Many at once

The same tester had 400 callers resend requests of 561 bytes, each with a map of 40 items that had gained a field. Each took the worker 20 ms, so stores were taken for stalled, and 179 to 231 cells failed over.
The search by path spent its 1,024 guesses before the search by name succeeded at its third. They now go in the other order (`TestARepeatOfAReleasedKeyWithAMapIsFoundInFewGuesses`).

## Still open

A request that no guess fits still pays for every search, at an ordinary write's cost in admission. Hundreds at once can stall a store (`TestABurstOfMissesOfAReleasedKeyStallsNoStore`).
A budget for each of the worker's rounds would cure it, but a machine does not know of rounds, and its answer may not depend on a clock. Nothing was built.
