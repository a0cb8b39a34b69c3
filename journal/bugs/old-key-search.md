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

## The end of the search

A request that no guess fitted still paid for every search, so hundreds at once could stall a store. And a miss was answered `key_reused`, "never applied", though the request might have been.
The check of a guess also took two inputs that could not be decoded for equal, since both decoded to nil.

All three went with the search, about 200 lines. A key with no fingerprint now matches by two exact digests, or gets 409 `key_unmatched` with the recorded answer.
We had turned a new code down because a true misuse of an old key loses its `key_reused`. That weighed a vaguer refusal above a false "never applied", which was the wrong way round.
It is not a 422, since callers take that whole status for a decline.

**Cost.** The repeat of an ee73f9b request that left fields out, after the struct has gained one, used to replay and now gets the new code.

**Tests:** `TestAKeyWithoutAFingerprintMatchesExactlyOrShowsItsResult` and `TestAKeyWithoutAFingerprintIsNotAnotherRequestsAndCostsNoMoreToMiss`.
