# A message with a large map lost a field, and stalled its store

**Found by** an independent tester of appkit. Both came with [the fitting of messages](message-decoded-twice.md), and were never released.

A write sent a map of items, each with a field that its receiver did not want.

- With 70 items, an older store ran the message without a new `Discount`, and stored 7,000 for 6,500. With 60 it waited, as it should.
- With 5,000 items the write took 1.3 s in the store's worker, against 0.11 s in ee73f9b. Four at once had cells failed over for `store_stalled`, 229 times.

**Cause.** The decoder names only the first unknown field, so the message was decoded, parsed and written again for each, at most 64 times. An array's elements shared a round, but each key of a map took its own.
Past the limit the message went whole and unmarked, and an unmarked message is read leniently. I had taken 64 for more fields than any struct has, and not thought of maps.

| Option | Verdict |
|---|---|
| Let a map's values share a round too | The text does not show which objects are maps. The limit would stay, and so would a round for each field |
| Walk the receiver's type beside the text | It would repeat the rules of `encoding/json` for tags, case and embedding |
| **Have the decoder note the offset of each value that it reads, and copy only those** | Chosen. One pass, and no limit |

**A tester of the fix** tried 46 shapes of receiver. The second decoder failed on a `json.Number`, and the comparison of the results on keys that were times, so those messages still went unmarked.
That decoder now reads no plain value, and `encoding/json` itself confirms each field before it is left out, so nothing is compared. A type's own `UnmarshalJSON` cannot be looked into.

**Cost.** None. The 5,000 items now take 0.25 s, and four such writes 0.44 s, with no failover.

**Test:** `TestAMessageIsFittedInOnePassHoweverManyFieldsItsReceiverLacks`. In the tester's case the message waits for the upgraded store, which stores 6,500.
