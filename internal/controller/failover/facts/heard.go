// Package facts holds what a controller member has heard from the stores about their copies.
// It judges nothing, and sets that beside the agreed state for those who do.
package facts

import (
	"fmt"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Heard is all that the stores have told one member.
type Heard struct {
	Topology *cell.Topology
	// Stores is sorted by id.
	Stores []*Store
	byID   map[cell.NodeID]*Store
	cells  [cell.Count]News
	// turn is the cell that NextUnreported last looked at.
	turn int
	// files has each member's configuration, but for self.
	self  cell.NodeID
	files map[cell.NodeID]File
	// origin is the highest heard, and heardHome says that even zero can be believed; see origin.go.
	origin    cell.Epoch
	heardHome bool
	// gatewaySum and gatewayEpochs are the highest shown. They outlive the gateway, as News does the store.
	gatewaySum    uint64
	gatewayEpochs *cell.Epochs
	reading       Reading
}

// News has the highest epoch, record and base that any store has reported for a cell. It outlives the store.
type News struct {
	// Epoch was first heard of at EpochAt.
	Epoch   cell.Epoch
	EpochAt time.Duration
	Record  cell.Record
	// Base is a committed position, and the epoch in which a home said so.
	Base cell.Mark
	// Commits has what copies have applied.
	Commits Commits
}

// New returns the memory of a member that has heard nothing yet.
func New(self cell.NodeID, t *cell.Topology) *Heard {
	h := &Heard{self: self, files: make(map[cell.NodeID]File)}
	h.SetTopology(t)
	return h
}

// SetTopology takes a new list of nodes, and forgets the stores that are not in it.
func (h *Heard) SetTopology(t *cell.Topology) {
	known := h.byID
	h.Topology, h.Stores, h.byID = t, nil, make(map[cell.NodeID]*Store)
	for _, n := range t.Stores() {
		s := known[n.ID]
		if s == nil {
			s = &Store{Health: HealthUnknown}
		}
		s.Node = n
		h.Stores, h.byID[n.ID] = append(h.Stores, s), s
	}
}

// Store returns a store, or Nobody.
func (h *Heard) Store(id cell.NodeID) *Store {
	if s := h.byID[id]; s != nil {
		return s
	}
	return Nobody
}

// News returns the most that has been heard of a cell.
func (h *Heard) News(id cell.ID) *News { return &h.cells[id] }

// HearBeat takes what a beat says, whether it came straight or through a member.
func (h *Heard) HearBeat(now time.Duration, from cell.NodeID, beat *msg.Beat) Arrival {
	s := h.byID[from]
	if s == nil || beat.Boot == 0 {
		return Arrival{}
	}
	for i := range beat.Reports {
		r := &beat.Reports[i]
		h.noteOrigin(r)
		h.cells[r.Cell].noteEpoch(now, r.Epoch)
		h.cells[r.Cell].noteCommitted(now, r)
	}
	return s.hear(now, beat)
}

// HearRecords takes the records that a store sends to a member that is behind.
// They change nothing by themselves, and are kept for a recovery, and to find rivals.
func (h *Heard) HearRecords(now time.Duration, from cell.NodeID, m *msg.Records) {
	if h.byID[from] == nil {
		return
	}
	for _, r := range m.Records {
		n := &h.cells[r.Cell]
		n.noteEpoch(now, r.Epoch)
		if r.Epoch > n.Record.Epoch {
			n.Record = r
		}
	}
}

// HearGateways takes the epochs that gateways and routers know.
func (h *Heard) HearGateways(c msg.RouteCoverage) {
	h.gatewaySum, h.gatewayEpochs = max(h.gatewaySum, c.Ahead), h.gatewayEpochs.Max(c.Later)
}

// GatewaysAbove reports whether a gateway or a router has shown a later epoch of some cell than the known one.
func (h *Heard) GatewaysAbove(known func(cell.ID) cell.Epoch) bool {
	var sum uint64
	for id := range cell.Count {
		sum += uint64(known(cell.ID(id)))
	}
	return h.gatewaySum > sum || h.gatewayEpochs.Above(known) != nil
}

func (n *News) noteEpoch(now time.Duration, e cell.Epoch) {
	if e > n.Epoch {
		n.Epoch, n.EpochAt = e, now
	}
}

// noteCommitted takes what a report shows to be committed: a home's base, the copy's
// state, and the entry beneath its log, which is all that a tail shows.
func (n *News) noteCommitted(now time.Duration, r *msg.Report) {
	n.Commits.add(r.Applied, now)
	n.Commits.add(r.Beneath, now)
	if r.Home == nil {
		return
	}
	if base := (cell.Mark{Epoch: r.Epoch, Position: r.Home.Base}); n.Base.Less(base) {
		n.Base = base
	}
}

// Known returns the highest epochs that stores have reported.
func (h *Heard) Known() *cell.Epochs {
	known := new(cell.Epochs)
	for id := range known {
		known[id] = h.cells[id].Epoch
	}
	return known
}

// Held returns the latest record of a cell that a store has sent. It was certainly committed.
func (h *Heard) Held(id cell.ID) cell.Record {
	r := h.cells[id].Record
	r.Cell = id
	return r
}

// Names lists stores for a person to read.
func (h *Heard) Names(ids ...cell.NodeID) string {
	const most = 6
	var names []string
	for _, id := range ids[:min(len(ids), most)] {
		if s := h.Store(id); s != Nobody {
			names = append(names, s.Name)
		} else {
			names = append(names, fmt.Sprintf("store %d", id))
		}
	}
	if len(ids) > most {
		names = append(names, fmt.Sprintf("%d more", len(ids)-most))
	}
	last := len(names) - 1
	if last < 1 {
		return strings.Join(names, "")
	}
	return strings.Join(names[:last], ", ") + " and " + names[last]
}

// HearFile takes what another member says of its configuration.
func (h *Heard) HearFile(member cell.NodeID, f File) { h.files[member] = f }

// PeersUpToDate counts the other members whose configuration is as new as this one's.
func (h *Heard) PeersUpToDate() (n int) {
	for _, member := range h.Topology.Members() {
		if member.ID != h.self && h.files[member.ID].Revision >= h.Topology.Revision {
			n++
		}
	}
	return n
}
