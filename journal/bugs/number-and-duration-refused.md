# A write whose input had a `json.Number` or a `time.Duration` got 400

**Found by** an independent tester of appkit, and shown in its tests. ee73f9b had it too. A `Number` was taken only in quotes, and a `Duration` in no form, so a Go caller could not send the struct that the function takes.

**Cause.** Bodies are read by a stricter decoder than `encoding/json`. It takes that package's `Number` for a string, and has no default form for a `Duration`.

| Option | Verdict |
|---|---|
| Read bodies with all of the older rules | Would take repeated names and the wrong case, which the API refuses |
| **Teach the decoder those two types** | Chosen, in `jsonbody`, so every application has it. A quoted `Number` is still taken |

**Cost.** Decoding a transfer's body took 0.55 to 0.80 µs against 0.44 to 0.63, in five runs each on a busy machine, with the same allocations.

**Test:** `TestAWriteTakesNumbersAndDurationsAsEncodingJSONWritesThem`.
