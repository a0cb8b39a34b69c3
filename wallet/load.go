package wallet

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/outbox"
)

// Nearly all of a payment's work comes after its answer, when it can no longer be refused. So it is let in only if its payer has
// little under way. A leg counts while its poll lasts, and then until its credit or release is settled, or its payee's cell is stuck.
//
// That count is the outbox's Load, and is not stored. A new home knows only of the messages that it has loaded.

const (
	// MaxPayerLegs bounds the legs that an account and its pockets have under way. Those with long names count for more.
	MaxPayerLegs = 5 * MaxLegs
	// maxAheadOfPoll bounds the messages that a poll's asks may wait behind, so that they are answered well within pollTime.
	// If all are for one cell and are returned, they take up to 25 batches, of about 0.3 s each.
	maxAheadOfPoll = 15 * outbox.MaxBatchMessages
	// A batch ends early if its messages' names are long. So one counts once more for each bulkBytes of them, up to maxBulk times.
	bulkBytes, maxBulk = 160, 5
	// A payment needs no more room than maxRoomNeeded, or its payer's small ones could keep it out for good.
	maxRoomNeeded = MaxPayerLegs - MaxLegs
	// maxPayerLoad is thus the most that a payer can have under way.
	maxPayerLoad = MaxPayerLegs - maxRoomNeeded + MaxLegs*(1+maxBulk)
)

const (
	// One payer, with an ask and a release for each leg, keeps nobody else's poll out, and fills no queue.
	_ uint = maxAheadOfPoll - 2*maxPayerLoad
	_ uint = outbox.MaxQueueMessages - maxAheadOfPoll - MaxLegs
)

func (m *message) bulk() int {
	return min((len(m.from)+len(m.to)+len(m.key)+len(m.reference)+len(m.caller))/bulkBytes, maxBulk)
}

// work is what a payment's legs add to its payer's Load.
func (p *payment) work() (work int) {
	for i := range p.Legs {
		work += 1 + new(p.message(i, stepAsk)).bulk()
	}
	return work
}

// hasRoomFor reports whether a payment's messages may join the outbox.
func (m *Machine) hasRoomFor(p *payment, at cellgate.Stamp) bool {
	payer, room := ownerOf(p.id), MaxPayerLegs-min(p.work(), maxRoomNeeded)
	if m.outbox.Load(payer) > room {
		m.outbox.DischargeStuck(at)
	}
	if m.outbox.Load(payer) > room {
		return false
	}
	var joined [cellgate.Cells][cellgate.Lanes]bool
	ahead := 0
	for _, leg := range p.Legs {
		to, payee := m.regions.CellOf(leg.To), leg.ledger()
		if m.outbox.FullFor(to, payee) {
			return false
		}
		if lane := m.outbox.LaneOf(to, payee); !joined[to][lane] {
			joined[to][lane], ahead = true, ahead+m.outbox.Work(to, payee)
		}
	}
	return p.Mode != ModeAll || ahead <= maxAheadOfPoll
}
