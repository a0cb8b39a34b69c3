# A transfer's status was given beneath a pocket that does not exist

**Found by** a tester, a model that had not written the code, on 068a7675.

**Cause.** Pockets share their account's keys, so the pocket in the path was never looked at. A payment's status had the same fault.

**Fix.** Both answer `account_not_found`. A pocket that exists still finds its account's other keys. A lookup or a cancel needs no account, and so no pocket.

**Test.** `TestNoStatusIsFoundBeneathAMissingPocket`.
