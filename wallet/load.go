package wallet

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/outbox"
)

// Nearly all of a payment's work comes after its answer, when it can no longer be refused. So it is let in only if its payer has
// little under way. A leg counts while its poll lasts, and then until its credit or release is settled, or has been spilled.
//
// That count is the outbox's Load, and is not stored. A new home knows only of the messages that it has loaded.

const (
	// MaxPayerLegs bounds the legs that an account and its pockets have under way.
	MaxPayerLegs = 5 * MaxLegs
	// maxAheadOfPoll bounds the messages that a poll's asks may wait behind, so that they are answered well within pollTime.
	// If all are for one cell, they take 15 batches, of about 0.3 s each.
	maxAheadOfPoll = 15 * outbox.MaxBatchMessages
)

const (
	// The messages that are too recent to be spilled leave a payer room for any payment.
	_ uint = MaxPayerLegs - outbox.RecentMessages - MaxLegs
	// One payer, with an ask and a release for each leg, keeps nobody else's poll out, and fills no queue.
	_ uint = maxAheadOfPoll - 2*MaxPayerLegs
	_ uint = outbox.MaxQueueMessages - maxAheadOfPoll - MaxLegs
)

// hasRoomFor reports whether a payment's messages may join the outbox.
func (m *Machine) hasRoomFor(c *Command, at cellgate.Stamp) bool {
	payer, room := ownerOf(c.Account), MaxPayerLegs-len(c.Payment.Legs)
	if m.outbox.Load(payer) > room {
		m.outbox.SpillStale(at)
	}
	if m.outbox.Load(payer) > room {
		return false
	}
	var joined [cellgate.Cells][cellgate.Lanes]bool
	ahead := 0
	for _, leg := range c.Payment.Legs {
		to, payee := m.regions.CellOf(leg.To), leg.ledger()
		if m.outbox.FullFor(to, payee) {
			return false
		}
		if lane := m.outbox.LaneOf(to, payee); !joined[to][lane] {
			joined[to][lane], ahead = true, ahead+m.outbox.Ahead(to, payee)
		}
	}
	return c.Payment.Mode != ModeAll || ahead <= maxAheadOfPoll
}
