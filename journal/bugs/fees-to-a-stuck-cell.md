# Fees to a stuck cell have no limit

**Found by** a reader of the journal.

**How it showed.** By reading: a fee does not count towards the 25,000 pending transfers, so a payee's outbox grows for as long as the platform's cell is stuck.

**Left as it is.** Only the last 1,024 messages are in memory, and a failover reads no more. Each other fee is two rows on disk, beside the two entries that its payment adds to the payee's ledger for ever, so the state grows as it does anyway, by a constant factor. The rows go when the cell returns.
A limit would have to stop or return payments, and the manual promises that a platform's stuck cell stops none.
