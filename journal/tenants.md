# Keys belong to a tenant, and entries name their caller

**The problem.** Two top-up services, each with a token of its own, deposited 500 under the key `1001`. Both got 200, and the balance was 500. A partner's `pay` token also emptied another
user's account and cancelled the bank's next key, and nothing recorded who had. Keys were scoped to the account alone, and a token's name ended at the gateway.

## Whose key it is

| Option | Verdict |
|---|---|
| Scope keys to the token | A replaced token would apply its predecessor's retries again, and so would every existing token after the upgrade |
| Answer `key_reused` if another token has the key | The second service's payment is still not made, and one caller can use up another's keys |
| The gateway rewrites `Idempotency-Key` | It cannot see the keys in a body, such as `hold`, or take the tenant off the keys in an answer |
| A field for the tenant in each row, timer and message | Seven layouts change, and each later use of a key must remember it |
| **One stored key: the tenant, the byte 0x1F, and the key** | Chosen. No caller's key has a control character, so two tenants' cannot be equal. `main` has no prefix, so its bytes stay as they were |

A command carries the tenant beside the plain key, and the machine joins them after it has checked both. Joining them at the gateway was the first plan. But the machine would then have had to accept
0x1F in a key, and one endpoint that forgot the check would let `keys/shop%1F1001/cancel` reach another tenant. Now that gets 400 twice over.

The gateway merges repeats, and the home remembers recent results, by a command's bytes. Those have the tenant, so neither changed.

An application that has never heard of tenants must not mix them either. The gateway already refuses a request with a part that its endpoint did not take. The tenant is one more such part:
a keyed write that never calls `Request.Caller` is refused to every tenant but `main`.

## Staying in a tenant

A default is wrong either way: `main` repeats the lost deposit, and a tenant named after the token loses the keys of the one that it replaces. So `init` asks, whenever a token gains the right to write.
That includes a reader that is given `pay`. It also compares secrets, since one can pass to another name by way of its file.

`tenant: main` is not written to `cluster.yaml`, which b12e7723 therefore still reads. Narrower `accounts` and an earlier `expires` travel in the revocation list, as fewer scopes do, and so bind a gateway that missed the file.

## What a caller costs

As an optional last part of an entry, a caller would have cost ten bytes for the empty parts before it, and taken every entry off the path that copies a page without decoding it.
It is two spare bits of the entry's kind instead: none, the wallet token, or a name that follows. Numbers for names were rejected: an export has only the archive, and a row must explain itself.

`BenchmarkTransfer` covers both cells, with a key of 36 bytes. The time is the least of 12 runs on a busy machine, and varies by a tenth or more.

| Sender | Bytes written | Of those, kept for ever | Allocations | Time |
|---|---|---|---|---|
| No caller, as before | 265 | | 16 | 3.4 µs |
| The wallet token | 272 | +0 | 16 | 3.7 µs |
| The token `checkout` | 299 | +18 | 18 | 4.0 µs |
| The same, in the tenant `shop` | 319 | +33 | 20 | 4.7 µs |

The last time is the least of five other runs. The wallet token's 7 bytes are in the outbox's row, which is deleted. `BenchmarkParseAndRender` shows no change beyond its noise, and no more allocations.

## Versions

A gateway gives an application no caller before V2, since b12e7723 cannot read such a command. I first assumed that a gateway which knows of V2 proves it to the home. It does not: a store learns its
version from members and stores only. So for that moment the machine drops the caller, and answers another tenant's write with 429.

A gateway that has just started knows no version. There `not_finalized` would be false, and final. So until its first message it gives 503 to a named token's write, and to any request of another tenant.
The wallet token's write is held as before, and its entry has no caller.

## Details

- Accounts are shared. Their ledgers and lists of holds show every tenant's, with `tenant` unless that is `main`. A refund may name any credit.
- Until an upgraded cluster is finalized, another tenant's token gets 409 `not_finalized`, and entries have no `caller`. Nor has one that the wallet or admin token makes through a gateway that has only just started, and is not yet ready.
- Changing a token's rights, or removing its name, affects tokens already given out.
