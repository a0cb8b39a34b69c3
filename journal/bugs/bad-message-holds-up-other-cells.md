# One cell's failing message held up other cells' sound ones

**Found by** an independent tester of applications.

**How it showed.** Thirteen cells of one store sent to the same cell at once, and one message made `Receive` panic, or pass 7 MiB. Over ten receivers, 37 of 120 sound messages were undelivered after 60 s.

**Cause.** Batches and acknowledgements share a log entry, and one failure dropped them all, as if the network had. But a network's losses do not repeat. These senders fell due in the same pulse, and shared the entry again.

**Options.** Jitter in the retries would part them only by chance, after seconds. Undoing one call alone needs the Machine opened on half an entry, and a way to take back a part of its digest. Neither was built.

**Fix.** The exchange remembers its calls. If it is undone, each is run again in an entry of its own, the failed one too, since it may have failed only in company. No call runs more than twice. A panic in a dry run also dropped the open exchange; that is now appended first.

**Cost.** An envelope is copied for each call. A failure in a shared entry opens the Machine twice.

**Test.** `TestAMessageThatFailsCostsThoseInItsEntryNothing`, and the tester's script.
