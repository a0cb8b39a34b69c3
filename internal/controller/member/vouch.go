package member

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// vouchEvery paces the search for stores to vouch for. A search stands until its ticket is confirmed, or for confirmAgain.
const vouchEvery = 200 * time.Millisecond

// vouchers are what a leader will send once a majority has confirmed ticket. A leader that has
// been replaced without knowing it could otherwise vouch for a disk that has lost a later leap.
type vouchers struct {
	reservation msg.Reservation
	stores      []cell.Proc
	ticket      uint64
	next        time.Duration
}

func (m *Member) maybeVouch(now time.Duration) {
	switch v := &m.vouchers; {
	case v.stores != nil && m.Confirmed(v.ticket):
		for _, p := range v.stores {
			m.cfg.Send([]msg.Addr{msg.To(p.Store)}, &msg.Reserve{Reservation: v.reservation, Vouch: p.Boot})
		}
		*v = vouchers{next: now + vouchEvery}
	case now >= v.next && m.leadsSettled():
		v.reservation, v.stores = m.coordinator.ToVouchFor(now, m.state)
		v.next = now + vouchEvery
		if v.stores != nil {
			v.ticket, v.next = m.Confirm(), now+confirmAgain
		}
	}
}
