package sim

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/wallet"
)

// spy is a gateway that is next to every store, and always has the stalest route.
const spy = cell.FirstGuest + cell.MaxSites

// requests is the part of a history that checks what stores tell gateways.
type requests struct {
	attempts []*attempt
	byName   map[attemptName]*attempt
	// tags has the latest tag of each write that may be shared.
	tags map[repeatName]int
	// shown is the highest position that any answer has rested on.
	shown cell.Position
}

type attemptName struct {
	gateway cell.NodeID
	id      uint64
}

type repeatName struct {
	store cell.NodeID
	body  string
}

// attempt is a msg.Request that has reached a store.
type attempt struct {
	*msg.Request
	// shown and pairMarker are the history's at its arrival.
	shown      cell.Position
	pairMarker cell.Mark
	// entry is the one made for it, if any.
	entry cell.Mark
	// first is the entry that an equal write made at the same store, if any.
	first    cell.Mark
	answered bool
	// ranAt is when a home ran it as a write.
	ranAt time.Duration
	// atStandby is set once a standby has run it as a query.
	atStandby *standbyRead
}

// arrive notes a request, and tags its body so that it is known again in the machine.
func (h *history) arrive(store, from cell.NodeID, r *msg.Request) *msg.Request {
	a := &attempt{Request: r, shown: h.shown, pairMarker: h.pairMarker.Mark}
	tagged := *r
	if !r.Events {
		tagged.Body = binary.AppendUvarint(nil, uint64(h.tag(store, a)))
	}
	h.byName[attemptName{from, r.ID}] = a
	return &tagged
}

// tag gives a repeat the tag of its write, so that the home sees it for one. The machine must be done with that tag.
func (h *history) tag(store cell.NodeID, a *attempt) int {
	if a.MayShare {
		name := repeatName{store, string(a.Body)}
		i, repeats := h.tags[name]
		if repeats && (h.attempts[i].answered || h.attempts[i].entry != cell.Mark{}) {
			a.first, h.attempts[i] = cmp.Or(h.attempts[i].entry, h.attempts[i].first), a
			return i
		}
		h.tags[name] = len(h.attempts)
	}
	h.attempts = append(h.attempts, a)
	return len(h.attempts) - 1
}

func (h *history) untag(tagged []byte) (*attempt, []byte) {
	i, _ := binary.Uvarint(tagged)
	return h.attempts[i], h.attempts[i].Body
}

// read checks a copy that answers a read.
func (h *history) read(c *copyDisk, a *attempt) {
	state := c.State().Mark
	switch r := h.answering(a.Epoch, state); {
	case !r.State.Active() || r.Home != c.self:
		h.fail("two-writers", "%s serves a read, but the record is %s", h.w.procName(c.self), h.w.describe(r))
	case r.Marker.Less(a.pairMarker):
		h.fail("stale-read", "%s serves a read of epoch %d that came after the promotion with %v", c.store.Name, a.Epoch, a.pairMarker)
	case state.Epoch > a.Epoch:
		h.fail("false-answer", "%s serves a read of epoch %d at %v", c.store.Name, a.Epoch, state)
	case state.Position < a.shown && a.pairMarker.Epoch >= max(h.forced, h.rewound):
		h.fail("stale-read", "%s serves a read at %v, and position %d had been shown", c.store.Name, state, a.shown)
	}
	h.show(state)
}

func (h *history) show(m cell.Mark) {
	if h.isChosen(h.entries[m]) {
		h.shown = max(h.shown, m.Position)
	}
}

// reply checks a store's answer.
func (h *history) reply(to cell.NodeID, r *msg.Reply) {
	a := h.byName[attemptName{to, r.ID}]
	if a == nil {
		h.fail("false-answer", "a reply names no request")
	}
	if (r.Status == msg.Queued || r.Status == msg.NoHistory) && a.ranAt == h.w.now && h.entries[a.entry] == nil {
		a.entry = cell.Mark{} // One of its changes has missed a cold row, which the machine is not told.
	}
	if r.Status == msg.Queued {
		return
	}
	if r.Status == msg.Awaiting {
		h.w.count("reads that awaited a result")
		return
	}
	if a.Epoch != 0 { // One of no epoch stands for an EpochQuery, and those share their ids.
		delete(h.byName, attemptName{to, r.ID})
	}
	a.answered = true
	if a.atStandby != nil && r.Status == msg.Done {
		h.readAtStandby(a)
	}
	if r.Shared {
		h.shared(a)
		return
	}
	switch e, under := h.entries[a.entry], h.answering(a.Epoch, a.entry); {
	case !a.Write || r.Status == msg.Unknown:
	case r.Status == msg.Unavailable && a.entry != cell.Mark{} && a.ranAt == h.w.now && e == nil:
		h.neverMade[a.entry] = true // One of its changes has met a wrong row, which the machine is not told.
	case r.Status != msg.Done && a.entry != cell.Mark{}:
		h.fail("refused-applied", "a write is refused after it was appended as %v", a.entry)
	case r.Status != msg.Done:
	case e == nil || !e.applied:
		h.fail("not-durable", "a write is acknowledged before its entry %v is applied", a.entry)
	case !under.State.Active() || under.Marker.Epoch > a.entry.Epoch || a.entry.Epoch > a.Epoch:
		h.fail("false-answer", "a write stamped with epoch %d is acknowledged as %v", a.Epoch, a.entry)
	default:
		if a.entry.Epoch != a.Epoch {
			h.w.count("early writes acknowledged")
		}
		h.show(a.entry)
	}
}

// shared checks the answer to a repeat, which must be as durable as a write's and as fresh as a read's.
func (h *history) shared(a *attempt) {
	switch e, under := h.entries[a.first], h.answering(a.Epoch, a.first); {
	case a.first == cell.Mark{} || a.entry != cell.Mark{}:
		h.fail("false-answer", "a write that is no repeat is given another's result")
	case e == nil || !e.applied:
		h.fail("not-durable", "a repeat is acknowledged before the entry %v is applied", a.first)
	case !under.State.Active() || under.Marker.Less(a.pairMarker):
		h.fail("stale-read", "a repeat of epoch %d is answered, and came after the promotion with %v", a.Epoch, a.pairMarker)
	}
	h.w.count("repeats that shared a result")
	h.show(a.first)
}

// answer checks that a caller is served in an epoch that has been agreed, and by that epoch's home.
func (h *history) answer(a route.Answer) {
	r := h.records[a.Epoch]
	home := cmp.Or(r.Plan.Home, r.Home)
	if r.State == cell.Isolated || home.Store != a.Store || a.Standby != 0 && a.Standby != r.Standby.Store && a.Standby != r.Second.Store {
		h.fail("false-answer", "%s serves a caller in epoch %d, but the record is %s", h.w.name(a.Store), a.Epoch, h.w.describe(r))
	}
}

// spyOnOldHomes reads from each store that still takes itself for the home or the standby, at
// the first moment when it must not answer. Clients would seldom hit that moment.
func (h *history) spyOnOldHomes() {
	query := wallet.Command{Op: wallet.OpAccount, Account: h.w.accountNames[h.id][0]}
	for _, s := range h.w.stores {
		if s.copies == nil {
			continue
		}
		r := s.copies[h.id].record
		if r.State == cell.CatchingUp && r.Epoch < h.pairMarker.Epoch && h.servesJointly(r.Epoch) {
			r.State, r.Epoch, r.Home = cell.Open, r.Epoch+2, r.Plan.Home
		}
		if isHome := r.Home.Store == s.ID; r.State.Active() && r.HasStore(s.ID) {
			h.w.count(map[bool]string{true: "reads from a replaced home", false: "reads from a replaced standby"}[isHome])
			h.w.add(h.w.now, event{node: s.node, from: msg.To(spy), m: &msg.Request{
				ID: h.w.rand.Uint64(), Cell: h.id, Epoch: r.Epoch, Timeout: time.Second, Body: query.Encode(nil), AtStandby: !isHome,
			}})
		}
	}
}
