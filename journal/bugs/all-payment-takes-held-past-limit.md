# A payment on credit took `held` past 2^53 - 1

**Found by** a tester, a model that had not written the code, on 068a7675.

**How it showed.** An account with all of 2^53 - 1 on hold, and credit, sent an `all` payment. It showed a `held` that a double cannot represent.

**Cause.** The payment was judged as a debit, and then held. Only a hold checked that limit.

**Fix.** Both ask one function, and the payment is declined with `balance_limit`.

**Test.** `TestAPollCannotTakeHeldPastTheLimit`.
