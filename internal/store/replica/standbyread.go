package replica

import (
	"errors"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
	"github.com/ferrowise/cellgate/kv"
)

// A standby has acknowledged every write that any caller has seen. So each such write is in its applied state, or among
// the entries above that, and it can answer any read which those entries do not touch. The home tells of a commit only once
// it has applied it, so it shows whatever its standby does. The standby needs a lease from the home, as the home
// does from it, so that neither reads once another pair may commit. Names in brackets are those of spec/lease.

// maxScannedChanges bounds the unapplied changes that a scan at a standby is compared with.
const maxScannedChanges = 1024

// lending is the home's side of its standby's reads.
type lending struct {
	// queriesAtStandby says that the application is a StandbyReader. Once set it stays so.
	queriesAtStandby bool
	// told is the highest commit that the standby has been told of in this term.
	told cell.Position
}

// leaseRequest is a standby's latest: its own clock as it asked, and the home's as that arrived.
type leaseRequest struct{ asked, heard time.Duration }

func (r *leaseRequest) hear(now time.Duration, m *msg.Ack) {
	if m.Asked > r.asked {
		*r = leaseRequest{m.Asked, now}
	}
}

// lend completes an Append for the standby, or the next standby. Probes are so far apart.
func (h *home) lend(s *sender, m *msg.Append, probeGap time.Duration) {
	lends := h.queriesAtStandby && h.host.ClusterVersion() >= version.V2
	if lends {
		m.Commit = h.applied.Position // [told-applied]
	}
	h.told = max(h.told, m.Commit)
	isOpen := s.part == asStandby && h.open && h.record.State.Active() // [grant-when-open]
	if !lends || !isOpen || h.meta.Closed || h.disputed() || h.told > h.applied.Position || s.request.asked == 0 {
		return
	}
	// The request may have waited for this probe, and the lease must last until the next has arrived. It runs from
	// the request, so the promise to a standby that is lost runs out while that is being detected.
	m.Asked, m.Granted = s.request.asked, min(s.leaseFor(2*probeGap), ShortLease)
	if other := h.standbys.besides(s); other != nil { // That one may be the next log source, and waits out only its own promise.
		m.Granted = min(m.Granted, max(other.lease-s.request.heard, 0)) // [sublet-capped]
	}
	h.promise = max(h.promise, s.request.heard+m.Granted) // [home-promises]
}

// leaseToAsk is the promise that a home asks of a standby. With two, it must also cover the lease that is passed on to the other.
func (s *sender) leaseToAsk(probeGap time.Duration) time.Duration {
	lease := s.leaseFor(probeGap)
	if h := s.home; h != nil && h.queriesAtStandby && len(h.standbys) > 1 {
		lease = max(lease, min(lease+h.standbys.besides(s).roundTrip+probeGap, ShortLease))
	}
	return lease
}

// borrow takes the lease of the newest Append, and ends the last one if that has none.
func (f *follower) borrow(m *msg.Append) {
	f.readsUntil = 0
	if m.Granted > 0 && m.Asked <= f.now {
		f.readsUntil = m.Asked + m.Granted - m.Granted/leaseMargin // [from-asking] [margin]
	}
}

// readsAsStandby reports whether a message is a read that a gateway has meant for this copy as the standby.
func (c *Copy) readsAsStandby(m msg.Message) bool {
	r, ok := m.(*msg.Request)
	return ok && r.AtStandby && !r.Write && !r.Await && c.follower != nil && c.follower.part == asStandby // [members-only]
}

// mayRead reports whether the applied state, and the log above it, have all that a caller may have seen. As at a home,
// now was read after the request arrived, so a pause from here on does no harm.
func (f *follower) mayRead() bool {
	return f.now < f.readsUntil && // [standby-lease]
		f.applied.Position >= f.record.Marker.Position && // [marker-applied]
		f.complete() && // [complete-reads]
		f.matched == f.log.last() && f.log.cached() <= f.applied.Position && !f.provisional && !f.isSuspect() && !f.refuses()
}

// read answers a query, or leaves it to the home.
func (f *follower) read(l envelope, r *msg.Request) {
	invariant.Check(f.record.State.Active() && f.record.HasStandby(f.self), "only a standby of the record reads")
	var machine *guard
	if f.mayRead() {
		machine = f.queryMachine()
	}
	if machine == nil {
		f.fail(l.from, r.ID, msg.Unavailable)
		return
	}
	state := &f.untouched
	*state = untouched{witness: witness{disk: f.disk, schema: f.schema}, ahead: &f.ahead.pending}
	var result []byte
	var err error
	miss := f.try(l.tries, func() {
		err = f.moveTo(f.Copy, f.disk, f.log.last())
		if err == nil {
			result, err = machine.QueryAtStandby(state, r.Body)
		}
	})
	switch {
	case state.unproven && (miss != nil || err == nil):
		// Most likely the hot state does not fit in memory. The disk is then not read for an answer that could not be given.
		f.fail(l.from, r.ID, msg.Unavailable)
	case miss != nil:
		f.awaitReads(l, miss)
	case err != nil && !errors.Is(err, ErrMachine) && historyMissIn(err) == nil: // Only the home waits for a place.
		f.fail(l.from, r.ID, msg.Unavailable)
		f.discard(err)
	case err != nil, state.touched, len(result) > cellgate.MaxEntryBytes:
		f.host.Send(l.from, &msg.Reply{ID: r.ID, Cell: f.id, Status: msg.AskHome})
		if errors.Is(err, kv.ErrMissing) {
			f.takePrecaution()
		}
	default:
		f.drafts.reply, f.drafts.done = msg.Reply{ID: r.ID, Cell: f.id, Body: result}, r
		f.drafts.send(l.from, &f.drafts.reply)
	}
}

// queryMachine returns the application for a standby's queries, or nil. It is opened on an empty state, so that
// it can remember nothing which later entries would outdate.
func (c *Copy) queryMachine() *guard {
	if c.querier == nil && c.barred(quarantine.OpenForReads, 0, nil) != nil {
		return nil
	} else if c.querier == nil {
		c.querier, _ = c.openGuarded(emptyState{}) // One that fails to open has no atStandby.
	}
	if c.querier.atStandby == nil {
		return nil
	}
	return c.querier
}

type emptyState struct{}

func (emptyState) Get([]byte) ([]byte, error)                       { return nil, nil }
func (emptyState) Scan(_, _ []byte, _ func(_, _ []byte) bool) error { return nil }

// untouched is a standby's applied state. It notes whether an entry above that changes any key
// that is asked for, whether or not the state has it [uncommitted-touches] [unapplied-touches] [absent-touches].
type untouched struct {
	witness
	ahead   *pending
	touched bool
}

var _ kv.Layered = (*untouched)(nil)

func (u *untouched) noteKey(key []byte) { u.touched = u.touched || u.ahead.find(key) != nil }

func (u *untouched) noteRange(from, to []byte) {
	u.touched = u.touched || u.ahead.len() > maxScannedChanges || u.ahead.anyBetween(from, to)
}

func (u *untouched) Get(key []byte) ([]byte, error) {
	u.noteKey(key)
	return u.witness.Get(key)
}

func (u *untouched) GetNewer(key []byte) []byte {
	u.noteKey(key)
	return u.witness.GetNewer(key)
}

func (u *untouched) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	u.noteRange(from, to)
	return u.witness.Scan(from, to, visit)
}

func (u *untouched) ScanOlder(from, to []byte, visit func(key, value []byte) bool) error {
	u.noteRange(from, to)
	return u.witness.ScanOlder(from, to, visit)
}
