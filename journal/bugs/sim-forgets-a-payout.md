# The simulator took a settled transfer for lost

**Found by** seed 21000032006001 on 625e7ed, one of 27,796: transfer k144 never settled after two forces.

**Cause.** The checker, not the product. A trace of every ledger line showed the debit at entry 4/108 and its credit 0.14 s later. The first force gave the debit up, and the books then forgot its payout, so that a retry of the key could be counted afresh.
The second force took the debit back. The receiver rightly called the message a repeat, and the books waited for a credit that they had already seen.

The same mistake had shown before, and was put down to a later transfer overtaking the old one. The checker had an exemption for that, which hid all but the runs where no later transfer was sent. The guess was wrong: an overtaken transfer that was never credited is returned.

**Fix.** The books keep the payouts of each line that is given up, and restore them with the line. The exemption is gone, so the check is stricter: every debit must be credited or returned.

**Test.** With only this change, the seed passes on 625e7ed. `TestForces` runs without the exemption. **Cost:** none.
