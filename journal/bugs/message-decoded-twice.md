# A message's amount was converted twice

**Found by** an independent tester of appkit. It came with [the rule that no store drops a field](key-reused-after-upgrade.md), and was never released.

A write sent an order to a receiver that took only its amount, through a type whose `UnmarshalJSON` reads euros into cents. With a note in the order, 12.34 arrived as 123,400 cents.

**Cause.** A message with a field that its own receiver lacks was cut down by decoding it into the receiver's type and encoding that again. The same mistake had been found in writes, and was fixed only there.

| Option | Outcome |
|---|---|
| Encode again only where that changes nothing, and else send the message whole | Not kept. An older store would drop a new field from just those messages |
| Send a sample of the receiver's type beside the message, for the store to check | Written, and failed its test: a type that cannot encode itself cannot read its sample either |
| **Take the unknown fields out of the text** | Kept, and since done [in one pass](fitting-a-map.md). No value passes through the type |

A message that ee73f9b left waiting is now read as that release would read it, which removed a second copy of the mistake.

I took the decoder that names unknown fields to agree with `encoding/json`. A tester of this fix showed that it differs on odd tags, so that a wanted field was removed. `encoding/json` now confirms each field that is left out (`TestFittingNeverChangesWhatAReceiverGets`).

Surplus beneath such a field was still missed, until [that decoder was dropped](surplus-beneath-odd-tags.md).

**Cost:** a message with surplus fields is parsed five more times. **Tests:** `TestAReceiverGetsWhatWasSentThoughItsInputCannotBeEncoded`, `TestAMessageLosesOnlyTheFieldsThatItsReceiverLacks`.
