# A message with surplus beneath an oddly tagged field could lose a new field

**Found by** an independent tester of [the fitting of messages](fitting-a-map.md), and left as a limit. No release had it. It was shown in appkit's tests, and not on processes.

**How it showed.** A receiver had a struct in a field tagged `json:"€"` or `json:"price,case:strict"`, and was sent more in it than it takes. The message went whole and unmarked, so a store of an older version would have dropped any new field of it.
A receiver that embedded an unexported struct under a tag made `Send` panic.

**Cause.** A second decoder was asked which type each value goes into, and it reads tags by other rules than `encoding/json`.

| Option | Verdict |
|---|---|
| Fail `Send` if surplus is left | Safe, but stops programs that worked |
| Try each member in the whole receiver, wrapped in the path to it | Exact, but the work grows with depth times size, and a caller may choose both |
| Give the real struct a wrong value, and read the field's type from the error | Runs the application's `UnmarshalJSON` on values that nobody sent |
| Repeat the rules for tags, case and embedding | They could drift |
| **Give that wrong value to a stand-in, which has the struct's names, tags and embedding and no methods** | Chosen. `encoding/json` alone decides |

The second decoder is gone, and so is its own walk of the text: surplus is cut from the tree that old keys are searched with, which is now parsed in one pass.
No message leaves unmarked any more. If surplus should remain, `Send` fails.

200,000 random messages were fitted to 5,000 random types with such tags. 114,463 were cut. Each then passed the strict decoder and gave the value that it gave whole.

**Cost.** Fitting 5,000 items took 73 ms against 65, and one small message 17 µs against 11, in one run on a busy machine. A message without surplus is not parsed again.

**Tests:** `TestSurplusIsFoundBeneathAnyTag` and `TestSurplusIsFoundInEmbeddedFields`, which both failed, and the others in `appkit/surplus_test.go`.
