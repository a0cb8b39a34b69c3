# A type that read itself dropped a later version's field

Recorded when [messages were fitted](fitting-a-map.md), and left to the application's author.

**How it showed.** An older store ran a message without its new field, if the field was within a type whose `UnmarshalJSON` ignores what it does not know. Most hand-written ones do.

**Fix.** `Receive` gives each such type an empty object, and one with an unknown field. If both are read alike it panics, so the program does not start. The manual already asked for such types to refuse.

| Option, argued and not built | Why not |
|---|---|
| Encode what was read, and compare | A type need not encode what it reads, and a new default would hold a message up for ever |
| Try each message without each of its fields | Quadratic in a store's worker, which was the earlier bug |

**What is left.** A type that refuses `{}`, and yet ignores unknown fields, passes.

**Cost.** A program with such a type must change it. None on a request's path.

**Test.** `TestAReceiverThatWouldDropALaterVersionsFieldIsRefused`.
