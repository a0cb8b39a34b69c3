# A payee with many pockets got no lane

**Found by** a tester, a model that had not written the code, on 068a7675.

**How it showed.** A shop's cell was closed, and 25,000 legs waited for its 20 pockets. A transfer to its cell-mate got 429.

**Cause.** A lane goes to a recipient with over a fifth of a queue, and each pocket counted as a recipient. An inquiry had no recipient, so it could get no lane at all.

**Fix.** From version 3 on, an account's ledgers are counted together and share a lane. An inquiry's recipient is the payer.

To name the account as the recipient would have been one line. But a lane in flight may be one pocket's, and its later messages would have overtaken it. A home of 068a7675 would also have taken a shared lane for its first pocket's, and its audit would have reported damage. So a lane says whether it is shared, and a pocket that has one to itself keeps to that until it is empty.

**Tests.** `TestAPayeesPocketsShareItsLane`, `TestRecipientsThatShareALaneGetTheirMessagesOnceAndInOrder`, `TestInquiriesHaveALaneFromV3On`.
