package replica

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// suspectEvery is how often a store repeats its suspects.
const suspectEvery = 100 * time.Millisecond

// Warden is a store's part in the quarantine: it tells other nodes of the store's suspects and verdicts, and keeps theirs.
// Like the Heartbeater it runs apart from the Groups, since one of those may hang.
type Warden struct {
	quarantine.Keeper
	Self    cell.NodeID
	Route   func(cell.ID) cell.Route
	Version func() version.Version
	Send    func(msg.Addr, msg.Message)

	// suspects are the store's own, as it last named them.
	suspects              []quarantine.Identity
	suspectAt, verdictsAt time.Duration
}

// Step takes a message, and ignores one that is not for a Warden.
func (w *Warden) Step(now time.Duration, from cell.NodeID, m msg.Message) {
	switch m := m.(type) {
	case *msg.Runaways:
		w.HearStore(now, from, m.Suspects, m.Verdicts)
	case *msg.Quarantine:
		w.HearList(now, m.List)
	}
}

// Tick takes the store's present suspects, and repeats whatever is due.
func (w *Warden) Tick(now time.Duration, suspects []quarantine.Identity) {
	w.Keeper.Tick(now)
	changed := !slices.Equal(suspects, w.suspects)
	if !changed && (len(suspects) == 0 || now < w.suspectAt) && now < w.verdictsAt || w.Version() < version.V2 {
		return
	}
	m := &msg.Runaways{Suspects: suspects}
	var to []cell.NodeID
	if now >= w.verdictsAt {
		m.Verdicts, w.verdictsAt = w.Unlisted(), now+quarantine.RepeatEvery
	}
	for _, v := range m.Verdicts {
		to = slices.AppendSeq(append(to, w.storesOf(v.Cell)...), cell.AllMembers)
	}
	for _, call := range slices.Concat(suspects, w.suspects) {
		to = append(to, w.storesOf(call.Cell)...)
	}
	w.suspects, w.suspectAt = suspects, now+suspectEvery
	slices.Sort(to)
	for _, id := range slices.Compact(to) {
		if id != 0 && id != w.Self {
			w.Send(msg.To(id), m)
		}
	}
}

// storesOf returns those that may be the next to run a cell's calls.
func (w *Warden) storesOf(id cell.ID) []cell.NodeID {
	r := w.Route(id)
	return []cell.NodeID{r.Home, r.Standby, r.Second, r.Spare, r.NextHome}
}

// Convict takes a verdict of the store's own, and sends it at once.
func (w *Warden) Convict(now time.Duration, v quarantine.Verdict) {
	w.HearStore(now, w.Self, nil, []quarantine.Verdict{v})
	w.verdictsAt = now
	w.Tick(now, w.suspects)
}
