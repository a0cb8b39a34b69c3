# Two payments from Java share a key

**Found by** a tester, which was a model, on 068a7675. The manual advised ASCII keys, and nothing enforced that.

**How it showed.** Java 17's `HttpClient` sends both `order-Søren` and `order-Sören` as `order-S?ren`. Two equal transfers under those keys both got 200, and one was made, in two runs of two.

| Option | Verdict |
|---|---|
| Refuse keys that are not ASCII | No use: the gateway never sees one. |
| Refuse every key with a `?` | A retry across the upgrade would be told 400 for a payment that was made. |
| Have the machine refuse a new one | Each application would need it, and it would have to wait for `finalize`. |
| **The gateway sends such a write as its `App.Inquiry`** | Chosen. That gives a stored result, and changes nothing. It serves every application, at any version. |

**Fix.** A write whose key has a `?` gets its stored result, or else 400. Lookups and cancels take keys in the path, where they are percent-encoded, and are unchanged.
After a restore, `resend` must make such a key anew. So a caller who means the `?` repeats the key percent-encoded in `Cellgate-Idempotency-Key`, as the Go client does by itself.

**Cost.** One search of each key. Callers in other languages whose keys have a `?` must add the header.

**Left.** A garbled key that was stored before the upgrade still answers for any equal request whose key is garbled alike. The gateway cannot tell that from a retry.

**After.** Both transfers get 400.

**Tests.** `TestAKeyThatAClientMayHaveGarbledIsOnlyEverARepeat` and `TestOnlyAKeyWithAQuestionMarkIsRepeated`.
