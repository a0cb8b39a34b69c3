# `Send` failed on an empty list

**How it showed.** A program that sends more fields than its receiver takes got 200 for `"Tags":["a"]`, and 500 for `"Tags":[]`. b12e7723 took both. Had a receiver sent it, that message and all behind it would have waited for ever.

**Cause.** With [declared versions](../message-versions.md), `Send` dropped the surplus by encoding the receiver's type, and demanded that the result read back as equal. `omitempty` turns an empty list or map into nil, and an absent `json.RawMessage` comes back as `null`.
So the failure depended on a message's values, and no test of the author's need have met it.

**Fix.** The surplus is cut out of the text again, as in b12e7723. That is 97 lines, runs none of the application's code, and ends an upgrade step.

| Option, argued and not built | Why not |
|---|---|
| Compare loosely, taking empty for nil | The receiver can tell the two apart, and a type that cannot encode itself still fails |
| Send the text whole, and unmarked | An older receiver would then drop a later version's field |

**Tests.** `TestAMessageWithASurplusMayHaveEmptyAndAbsentValues`, and those that had gone with the cutting. One of them, `TestAReceiverGetsWhatWasSentThoughItsInputCannotBeEncoded`, had been rewritten to expect the 500.
