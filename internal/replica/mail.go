package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

// courier carries one cell's outbox to one other cell, a parcel at a time.
type courier struct {
	// seq names the parcel under way, or is zero. It was sent in the
	// destination's epoch, and is sent again at retryAt or in a later epoch.
	seq     uint64
	epoch   cell.Epoch
	retryAt time.Duration
	// tries counts the parcels in a row that got no receipt.
	tries uint8
	// via is the store that passed the last parcel on. It is used until
	// viaUntil if that parcel got through.
	via      cell.NodeID
	viaUntil time.Duration
	// askAt is when to doubt the route, or zero while receipts are coming.
	askAt time.Duration
}

// sendMail sends each cell the applied messages that it has not confirmed.
func (h *home) sendMail() {
	h.machine.Mail(h.applied.Position, func(to cell.ID) {
		c, route := &h.mail[to], h.host.Route(to)
		h.maybeAskRoute(c, to)
		switch {
		case !route.State.Active():
			return
		case c.seq == 0 || route.Epoch != c.epoch:
			c.tries = 0
		case h.now < c.retryAt:
			return
		default:
			c.tries++
		}
		h.seq++
		c.seq, c.epoch, c.via = h.seq, route.Epoch, h.detour(c, route.Home)
		c.retryAt = h.now + parcelTimeout*time.Duration(min(c.tries+1, maxParcelTries))
		h.host.Send(msg.Addr{Node: route.Home, Via: c.via}, &msg.Parcel{
			Cell: to, Epoch: route.Epoch, From: h.id, Seq: c.seq, Body: h.machine.Parcel(to, h.applied.Position),
		})
	})
}

// maybeAskRoute asks the standby for the record of a cell whose mail is held up.
// This store may hear no member, and nothing else would tell it of that cell.
func (h *home) maybeAskRoute(c *courier, to cell.ID) {
	if h.now < c.askAt {
		return
	}
	if c.askAt != 0 {
		h.host.Send(msg.To(h.record.Standby.Store), &msg.Notice{Record: cell.Record{Cell: to}})
	}
	c.askAt = h.now + routePatience
}

// detour picks the store, if any, that is to pass a parcel on. The link to the
// destination may be cut while both cells serve, so retries take turns through
// this cell's other stores, which are at other sites.
func (h *home) detour(c *courier, destination cell.NodeID) cell.NodeID {
	via := [...]cell.NodeID{0, h.record.Standby.Store, h.record.Spare}[c.tries%3]
	if c.tries == 0 && h.now < c.viaUntil {
		via = c.via
	}
	if via == destination || destination == h.self.Store {
		return 0
	}
	return via
}

// receive runs another cell's parcel as a write. If there is no room for it, the
// sender tries again.
func (h *home) receive(from msg.Addr, p *msg.Parcel) {
	if h.admit() != msg.Done {
		return
	}
	receipt, err := h.machine.Receive(&h.tx, h.begin(), p.From, p.Body)
	if err != nil {
		h.discard(err)
		return
	}
	h.appendEntry()
	h.mailed++
	h.hold(from, &msg.Receipt{Cell: p.From, From: h.id, Seq: p.Seq, Body: receipt})
}

// settle records what became of a parcel. It is always admitted: the couriers
// bound it, and it only shortens the outbox.
func (h *home) settle(r *msg.Receipt) {
	if err := h.machine.Settle(&h.tx, h.begin(), r.From, r.Body); err != nil {
		h.discard(err)
		return
	}
	if len(h.tx.changes) > 0 {
		h.appendEntry()
		h.mailed++
	}
	if c := &h.mail[r.From]; c.seq == r.Seq {
		if c.tries > 0 {
			c.viaUntil = h.now + detourTime
		}
		c.seq, c.askAt = 0, 0
	}
}
