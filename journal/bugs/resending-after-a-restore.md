# The advice for after a restore lost payments

The manual said to send everything since the cut's time again, under the same keys. Two things were wrong with that.

**Order is not enough.** Ann pays Bob, and Bob withdraws. A transfer is answered before it lands, so 33 of 60 withdrawals came too early, and a decline is final.

| Option | Verdict |
|---|---|
| Send in the order of the answers, and wait for each transfer to settle | Ann's answer can come after Bob's, if hers was lost and repeated. Entries' times are by different clocks. It is also one request at a time |
| Wait until the account has the version before the payment's | Credits can land in another order, so the version can be right and the money not there |
| Let a decline be tried again | Breaks the promise of keys |
| **Each account in the order of its versions, and a debit only once the balance covers it** | Chosen |

It cannot stall. Take the payment that was first applied among those not yet sent. Its account has had the same debits as it had then, and at least the same credits, so the money is there or on its way.
It needs no clock and no order across accounts. Declined payments and returned transfers could succeed this time and take that money, so their keys are cancelled first.
A transfer whose return nobody noticed, to an account that was opened later, is paid this time. A payment that relied on the return then waits, and is not declined.

**The time was wrong beside a closed cell.** A standstill was dated when it was reported, but the home's log may hold older writes that commit when the cell opens: a cut lacked a deposit dated 16 s before its time.
Such writes follow the cell's last mark, so `restore` and `export` now print the time of that mark, and the later time as that of acknowledgements.
To have the home report its oldest unapplied entry would be tighter, but would not mend released archives, and sending more again does no harm. If the archive has no mark of the closed cell at all, nothing bounds those dates, so only the time of acknowledgements is given. It once printed 1970.

**The steps for holds and statuses had never been run,** and a second reader found five ways in which they lost a payment or left an account wrong:

| As written | What followed | Now |
|---|---|---|
| Repeat every release first | The card recipe releases after it captures, so the capture was declined for good | Only holds that ended without a capture |
| Send a capture with its hold | A restored hold runs on while the requests are gathered, and expires | The payment goes without it |
| Reopenings first, freezes last | An account that was frozen and reopened ended frozen | Only the last change |
| Freeze and close straight after the payments | Credits in flight could come back, and a closing be declined | Wait for `verify` |
| Send all unanswered requests at a stall | A withdrawal that had never arrived took an acknowledged payment's money | First only those that fund a waiting account |

Pausing a restored cluster's timers would keep captures as they were. But an operator who forgot to resume them would leave every hold open.

**Tests.** `TestLostWritesAreSentAgainAsTheManualSays` follows the steps on real processes, with 60 chains that return to their start and eight callers on six shared accounts.
Its first run had 937 requests, of which at least 348 were applied and then lost, and every balance ended as it had been.
`TestLostHoldsRefundsAndClosingsAreSentAgainAsTheManualSays` has those five cases, a fee and a refund.
`TestCutBesideAClosedCellVouchesForNoWriteDatedAfterItClosed` has the date.

**The second of those once missed its deadline,** beside CI and four labs on four cores. After the brief hold has expired, 59 s are left for the steps, and they run `verify` five times.
In six calm runs the steps took 21 to 23 s, of which `verify` had 14 to 17. Beside 24 busy loops on three cores the same line failed: the first two waits for `verify` took 54 and 20 s, both ended `sound` with nothing in flight, and the next request found the time gone.
So no payment was held up. Audits give way on a starved store, as they should. The limit is unchanged.
