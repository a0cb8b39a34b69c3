# One command sends the lost writes again

**The problem.** A restore can [change how a transfer ended](bugs/paid-transfer-now-returned.md), and no archive can prevent that. The remedy was seven steps and a table in the manual, to be
followed for each request, in an outage. Two test files had each written the steps out in code, and no operator had either.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| What does it read? | A format of its own, which callers would have to write in the outage | HTTP requests and their answers, as a log has them. The wallet's own parser reads each, so the rules are the gateway's |
| Where is its progress? | A file, which can be lost, or be ahead of or behind the cluster | In the cluster's keys. Each step first looks its key up |
| How does it write? | An operator's call that sets an ending. The ledger is append-only | By the public API, with each caller's own token, so tenants and `caller` are as they were |
| A line with no token | Take it for `main`. Another tenant's payment from before the cut would be made twice | Refused. So is an answer whose `tenant` is not its token's in the new cluster |
| A missing account | Open it. Its currency can never be changed | Stop, and name it |
| A refund's credit, whose version has changed | Guess from the payer and the amount | The caller gives the entry. Otherwise only an entry of the cut counts, and the refund is reported |

A correction's key is a hash of the request's, so no later run or restore makes it twice. Advances and reopenings belong to no one request. They have numbered keys, which a later run reads
until one is unused. An advance's reference has the cluster's founding time, so that a second restore [only reports](bugs/resend-made-money.md) one that the first may have written off.

Findings come from the ledgers, and not from what a run did. So the run that finishes reports what an interrupted one had corrected.

`restore` gathers what was in flight from the rows that it loads. A first version ran an export afterwards, which fetched the logs and the hot state a second time, and could fail a restore that had succeeded.

## Tests

The random trades that tested the manual's steps now drive the command's package, through the Go client and the wallet's endpoints, with the same demands. Half of them have three tenants who use the same keys.
An eighth are cut off twelve times first, before or after a write takes effect, and a quarter end with a further run that must change nothing. They and their like found five mistakes of mine:

- A run began by freezing again what an interrupted one had reopened. A transfer of that run was still in flight, and came back. The account now stays open until the end.
- A run reopened an account for a hold before it saw that the hold was not covered, so each later run wrote two more changes of status.
- It went on as soon as the default currency had its name, before every cell had heard. A transfer then came back for `currency_mismatch`. This showed only under the race detector's timing.
- A deposit that was made under a new key ended the run, since a lookup's error outlived it. The random trades never need one.
- A finding gave the money that was available, which a later hold had changed.

The fuzzer found that a stray `]` hung the reader.

On real processes, with three sites and three tenants, 48 callers made 11,911 requests with holds, fees, refunds, freezes and late openings. The restore lost about half, and had 17 in flight. 79 of 79 accounts differed.
The command was killed twice and interrupted once, and then lost a store in its fourth run. That one sent 3,533 requests in 11.7 s, and no balance, held amount or status differed.
A fifth run took 2.9 s, wrote nothing, and gave as many findings.

## What is left

- One account's payments go one at a time, since each must see its money. A merchant with 10,000 lost payouts takes some 30,000 round trips.
- To check a refund it reads the account's ledger back to the credit.
- A transfer that was already in doubt at the cut, after an earlier restore, is not in the list. `resend` handles it if a caller's line has it.

## The order of its work, and rare cases

1. It repeats the naming of the currency, the imports and the openings. It stops if an account is still missing.
2. It cancels what was declined, cancelled, returned or failed, but for a partial capture that was returned, and any policy or adjustment that had no answer. It frees the holds that had ended, and lowers those that were lowered.
3. It sends each transfer in doubt again, or recalls it if it had been returned or no line has it. A further transfer corrects any, or any payment's leg, that has ended otherwise than it did.
4. It sends each account's and pocket's payments, moves and policies in order, under their old keys, as the money arrives, at about three round trips each. It reopens a frozen account meanwhile. Where a forced debit or a policy may have left no room for a hold, it widens the policy for that one request.
5. If all accounts wait, it tries the unanswered requests that would pay them. Failing that, it deposits an **advance**.
6. It sends the other unanswered requests, or cancels those that it cannot honour. It withdraws what advances it can, and repeats the holds not known to have ended, for their whole time, and each account's last status.

The rare cases:

- A bad line is named, and then nothing is sent. A line that the ledger contradicts stops it before any payment. The files are kept in memory.
- Of an answer, `resend` needs only `version`, or a 422's `code`, though the whole is better. Only a payment's answers tell how its legs ended. Without `credit`, a refund of a credit from after the cut becomes a plain transfer.
- It needs the wallet and admin tokens too, and a token's low `rate` should be lifted meanwhile. A key that was only looked up is cancelled with any token of its tenant that has `pay`.
- Runs that overlap can overstate their advances, so end with one alone. Its own writes have keys that begin with `resend-`.
- An advance that an earlier restore left is listed too, and never withdrawn.
- A transfer of unknown ending that now completes is listed only if it was in flight.
- After a partial cut it mends a torn transfer by a withdrawal or a deposit, so `verify`'s sums for that pair of cells stay apart. It lists as `lost` a missing fee, or leg of an `all` payment, which may yet arrive.
