// Package outbox gives a cellgate.Machine messages between cells. Each message is accepted or
// rejected once, in the order in which it was sent, and its sender is told of a rejection once.
// Only a message that names its [Envelope.Recipient] can be overtaken, and only by those that are not for that recipient.
//
// A write stores a message in the same log entry as its other changes. The message's [ID]
// is made of that entry's mark, so ids rise without a counter and are not reused even
// if a forced promotion loses the end of a log.
//
// A batch starts at the oldest message for its destination that is not yet
// settled, and a message is settled only on the word of the receiver's applied
// state. Or else it names the message that it follows, and is ignored unless that
// has been handled. So whatever home sent a batch, and however late it arrives,
// a receiver that takes it has handled every message that it leaves out. It needs
// only the last id from each cell to tell new messages from old, and the ids
// that it rejected to give the same acknowledgement again.
//
// A forced promotion can break that order: a home that was given up may still
// send, and a second force may bring its copy back. So the receiver also keeps
// the last id from each of the sender's epochs, and rejects a message that it
// passed over. A sender that still has the message then learns that it had no effect.
//
// An acknowledgement names each message that it covers. "All up to this id" would be
// wrong: a home may settle a rejected message, send the next one, and lose the
// settling entry when it seals. Its successor must not take the second acknowledgement
// as proof that the first message was accepted.
//
// All that holds for each lane between two cells by itself. A message's lane is part of its id, so it never changes.
package outbox
