# A backlog could never be produced to a topic with a low size limit

**Found by** a tester, a model, with franz-go's `kfake`. With `max.message.bytes` at 128 KiB and 20,000 events waiting, three starts in a row ended with `MESSAGE_TOO_LARGE`, and delivered none.

**Cause.** The limit is on a batch. The library makes those of up to 1 MB and, unlike Kafka's own producer, does not split one that is refused.

| Option | Verdict |
|---|---|
| Small batches for all | Still fails below that size, and slows every other topic |
| Ask for the topic's limit | Needs the right to describe its settings |
| **Send half as many records together after each refusal** | Chosen. Only one event that is too large by itself ends the relay |

**Cost.** A few refused requests in each run. The number does not rise again until a restart.

**Test:** `TestKafkaGetsABacklogInBatchesThatItsTopicTakes`.
