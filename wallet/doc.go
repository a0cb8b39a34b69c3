// Package wallet is the application in a cell: accounts, their ledgers,
// idempotency keys, and transfers between cells.
//
// A gateway builds a [Command] and reads a [Result]. The cell's home runs the
// command on a [Machine], which is deterministic and does no I/O of its own.
//
// # Transfers between cells
//
// A debit puts a message in the outbox, in the same log entry. The message's id
// is that entry's mark, so ids rise without a counter and are not reused even
// if a forced promotion loses the end of a log.
//
// A batch always starts at the oldest message for its destination that is not
// yet settled, and a message is settled only on the word of the receiver's
// applied state. So whatever home sent a batch, and however late it arrives,
// the receiver has handled every message that the batch leaves out. It needs
// only the last id from each cell to tell new messages from old, and the ids
// that it rejected to give the same acknowledgement again.
//
// A forced promotion can break that order: a home that was given up may still
// send, and a second force may bring its copy back. So the receiver also keeps
// the last id from each of the sender's epochs, and rejects a message that it
// passed over. If the debit still exists the money goes back to the sender, and
// if it does not, no money is made.
//
// An acknowledgement names each message that it covers. "All up to this id" would be
// wrong: a home may settle a rejected message, send the next one, and lose the
// settling entry when it seals. Its successor must not take the second acknowledgement
// as proof that the first message was credited.
package wallet
