# appkit kept a 429 as a key's result

**Found by** a tester whose function declined with `cellgate.Overloaded`. The answer had `Retry-After`, and every retry replayed it, for ever.

**Cause.** The kit kept every `Problem`, and knew only its own failures as unrecorded.

**Fix.** One rule, by status: 408, 425, 429 and all from 500 are never kept. The kit's own 500 and 503 now fall under it, so their separate flag is gone.

Released states may already hold such answers.

| Option | Verdict |
|---|---|
| Go on replaying them | A caller that obeys retries for ever |
| Give them a final code | Safe, but breaks the word of the first answer, which said to send the request again |
| **Take the key as unused** | Chosen. Keys are append-only, so the new outcome goes under the key with a zero byte added |

**Tests:** `TestNoAnswerThatAsksForARetryIsKept`, and `TestARetryThatAReleaseKeptRefusingIsRunOnce` on a state that 37f6551 wrote.
