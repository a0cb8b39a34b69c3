# Messages that a failing receiver held up showed in no finding

**Found by** a tester of appkit. A receiver failed for minutes while `status --check` passed and `verify` said `sound`. Only a store's metric knew.

| Signal | Verdict |
|---|---|
| The metric's: how long messages have waited | It also rises while the receiving cell is closed, and would fail `--check` for a moment after each long outage had ended |
| **The receiver answers and takes nothing, for 5 s** | Chosen. Only a failing receiver does that |
| **Nine batches in a row get no answer within one epoch** | Chosen too. It covers a batch that is too large to run, and a path that no detour mends |

Stores send their eight longest with their health. The finding `messages_stalled` is an outage, but does not fail `--safe-to-restart`: a rollout waits on that check, and a rollout is the cure.
`verify` gives the verdict `stalled`, not `faulty`, since the data is right.

In a lab with a broken receiver, `--check` failed when first asked, 9 s after the write, and `verify` exited with 1. 13 s after the receiver was mended, `--check` passed and the payment had arrived once.

**Not covered.** A new epoch at the receiver, or a new home at the sender, hides a stall until it is seen again.
