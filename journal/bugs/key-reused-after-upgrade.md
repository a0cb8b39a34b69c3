# appkit forgot a request when its struct changed

An independent tester of the clients found this on ee73f9b. After an application added an optional field, the repeat of an applied payment got `key_reused`, which means "never applied".
The key held a digest of the body as the gateway's struct encoded it. The tester also saw in the code that an older store would drop a new field in silence.

| Option | Outcome |
|---|---|
| Digest the encoding without its zero members | Takes a pointer to 0 for none, so two requests could share an answer. A zero `time.Time` is not zero JSON. No help for a removed field |
| Send the caller's body in place of the encoding | A store of ee73f9b would say `key_reused` to a new gateway, and nodes are upgraded in any order |
| **Send both, and keep a digest of each** | Chosen |

The caller's body travels in `Request.Annex`, which earlier nodes skip. Its digest, the fingerprint, has a record of its own, so ee73f9b still reads the outcome. The old digest stays useful:
by it a zero field still equals a missing one.

A version that has removed or retyped a field would refuse the repeat at the gateway. So a body that does not fit goes to the cell as an inquiry, and gets 400 only if the key has no answer for it.

A key of ee73f9b has only the old digest. The store tries the body as sent, and then the present encoding without each set of the fields that the body lacks: at most 1,024 guesses or 1 MiB.
That finds it after fields are added, at any depth.
A second search of the same size moves fields as well, with the fewest steps first. It covers every order of five fields, or one move among thirty. A miss cost up to 9 ms for six fields, and 0.14 s for 5,000, on a busy machine.

The store decodes the caller's own body strictly, and answers 503 if its version would drop something. Messages are decoded strictly too. The first plan made that a rule for all, which would have stopped
every program that sends more than its receiver takes. So `Send` first cuts a message down to what the sender's own receiver takes, and marks it.

Another tester then showed two more faults of ee73f9b. A type that reads euros as cents was converted twice, since the store decoded the gateway's encoding; it now decodes the caller's body.
Such an input's encoding can be the same for two requests, so the gateway checks that it decodes to the same value, and otherwise only the fingerprint counts.
And a store that lacked an operation answered 400 before it looked for the key, to 17 applied writes of 40. It now looks first, and then answers 503. A command that a store cannot read at all,
the wallet's too, leaves the outcome unknown (`TestAStoreThatLacksAnOperationNeverDeniesItsWrites`, `TestAWriteThatAStoreCannotReadIsLeftInDoubt`).

Each write costs one more decoding, a second digest and a record of 34 bytes beside its key. A bad body costs a log entry. None of this was timed.

Tests: `TestARequestGetsItsFirstAnswerUnderAnyLaterVersion`, `TestKeysOfTheReleasedVersionGoOnReplaying` on states that ee73f9b's kit wrote, and `TestNoStoreAppliesAnInputOfWhichItWouldDropAField`.
A lab was also taken from ee73f9b to this one store at a time, with repeats through gateways of both.

## What an old key cannot tell

ee73f9b kept only SHA-256 of its encoding, which has the name of every field, given or not. Take a body that matches no guess. It may be another request. Or it may be the first, made under a struct with one more field,
of a name that nothing records. The store sees an unknown digest either way, and could tell the two apart only by inverting the hash. A retyped field, whose zero differs, and the orders of a large struct are the same case.

| Answer to such a miss | Outcome |
|---|---|
| Replay the key's result | Tells another request that it was applied |
| `outcome_unknown`, or a new code | Never false. But every misuse of an earlier key would lose its documented `key_reused`, in applications whose struct never changed, and a 504 is retried for ever |
| Record each struct from now on | Says nothing of the struct that made an old key |
| **`key_reused`, with a text that gives both readings** | Chosen (`TestOnlyAReleasedKeyIsRefusedWithADoubt`) |

A program that read only the code was still misled in that case. So the search was [later deleted](old-key-search.md#the-end-of-the-search), in favour of a new code.
