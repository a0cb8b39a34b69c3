package cell

import (
	"fmt"
	"slices"
)

// State is a cell's place in the failover state machine.
type State uint8

// The states, in the order in which a move passes through them. The zero State
// belongs to the zero Record: nothing is known of the cell.
const (
	Serving State = iota + 1
	Isolated
	CatchingUp
	Promoted
	Open
)

var stateNames = []string{"unknown", "serving", "isolated", "catching_up", "promoted", "open"}

func (s State) String() string {
	if int(s) >= len(stateNames) {
		return stateNames[0]
	}
	return stateNames[s]
}

// MarshalText gives the state's public name.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText reads a state's public name.
func (s *State) UnmarshalText(text []byte) error {
	i := slices.Index(stateNames, string(text))
	if i < 0 {
		return fmt.Errorf("unknown cell state %q", text)
	}
	*s = State(i)
	return nil
}

// Active reports whether the home takes requests in this state.
func (s State) Active() bool { return s == Serving || s == Open }

// MayBecome reports whether a cell's next record may have a state. A move can be given up at any step, and an
// active cell keeps its state through a change of spare.
func (s State) MayBecome(next State) bool {
	return next == Isolated || next == s+1 && s != Open || s == Open && next == Serving || s == next && s.Active()
}

// Opening is the epoch in which the plan of this epoch opens, past Promoted.
func (e Epoch) Opening() Epoch { return e + 2 }

// BootID names one life of a copy. A store draws one, never zero, when its
// process starts, and another for a copy that it discards as damaged. So a copy
// with an unchanged boot id still holds all that it ever acknowledged.
type BootID uint64

// Proc is a store in one life.
type Proc struct {
	Store NodeID `json:"store"`
	Boot  BootID `json:"boot"`
}

// Plan names who does what while a cell is catching up.
type Plan struct {
	// Source is the sealed copy whose log is taken as the truth.
	Source Proc `json:"witness"`
	// Home and Standby are the next pair.
	Home    Proc `json:"home"`
	Standby Proc `json:"standby"`
	// Second is the next second standby, if there is to be one.
	Second Proc `json:"second,omitzero"`
}

// Members lists the next home, and then its standbys.
func (p Plan) Members() []Proc { return members(p.Home, p.Standby, p.Second) }

// Has reports whether a process is the next home or a next standby.
func (p Plan) Has(proc Proc) bool { return slices.Contains(p.Members(), proc) }

// HasStore is like Has, for any life of a store.
func (p Plan) HasStore(store NodeID) bool { return hasStore(p.Members(), store) }

func members(home, standby, second Proc) []Proc {
	all := []Proc{home, standby, second}
	if second.Store == 0 {
		return all[:2]
	}
	return all
}

func hasStore(procs []Proc, store NodeID) bool {
	return slices.ContainsFunc(procs, func(p Proc) bool { return p.Store == store })
}

// StoresOf lists the stores of some processes.
func StoresOf(procs []Proc) (stores []NodeID) {
	for _, p := range procs {
		stores = append(stores, p.Store)
	}
	return stores
}

// Record is all that the cluster agrees on about one cell. Only the controller
// makes records, and no two records of a cell share an epoch.
type Record struct {
	Cell  ID    `json:"cell"`
	Epoch Epoch `json:"epoch"`
	State State `json:"state"`
	// Home and Standby are the pair. It changes only on the move to Promoted.
	Home    Proc `json:"home"`
	Standby Proc `json:"standby"`
	// Second is a second standby, or zero. It changes with the pair, and whatever is said of the standby, here or in
	// any rule, holds of it too. It needs version.V2: an earlier store would drop it, and commit without it.
	Second Proc `json:"second,omitzero"`
	// Spare follows the log without being waited for. Zero means none.
	Spare NodeID `json:"spare"`
	// Plan is set only while CatchingUp.
	Plan Plan `json:"plan"`
	// Marker is the present pair's marker.
	Marker Mark `json:"floor"`
	// Base is a position that the last serving pair committed, kept until the cell
	// serves again. A next standby's tail starts here, so that each member of that
	// pair can reach the tail. The promotion of a forced plan moves it to Kept.
	Base Position `json:"base"`
	// Holders has the members of each pair that has been replaced since the cell last served. A next
	// standby that is none of them may start its tail above Base, as they keep what it skips [holders-keep].
	Holders StoreSet `json:"holders,omitzero"`
	// Forced is the epoch of the latest plan that an operator's force made; see force.go.
	// A copy may have applied older entries that the cell's log has lost.
	Forced Epoch `json:"forced"`
	// Kept is the last entry that the force kept, and Earlier the force that was promoted
	// before it, for a copy that was away through both.
	Kept    Mark  `json:"kept,omitzero"`
	Earlier Force `json:"earlier,omitzero"`
	// Stuck marks an isolated cell for which no safe plan exists at present.
	Stuck bool `json:"stuck"`
}

// StoreSet has every store that was added, and in a large cluster perhaps others that share a bit with one.
type StoreSet uint64

// AllStores is the StoreSet that has every store.
const AllStores = ^StoreSet(0)

// With returns the set with one more store.
func (s StoreSet) With(store NodeID) StoreSet { return s | 1<<(store%64) }

// MayHave is false only for a store that was never added.
func (s StoreSet) MayHave(store NodeID) bool { return s.With(store) == s }

// Members lists the commit set: the home, and then its standbys.
func (r Record) Members() []Proc { return members(r.Home, r.Standby, r.Second) }

// Standbys lists the members other than the home.
func (r Record) Standbys() []Proc { return r.Members()[1:] }

// HasSecond reports whether writes wait for three sites.
func (r Record) HasSecond() bool { return r.Second.Store != 0 }

// Has reports whether a process is the home or a standby.
func (r Record) Has(p Proc) bool { return slices.Contains(r.Members(), p) }

// HasStore is like Has, for any life of a store.
func (r Record) HasStore(store NodeID) bool { return hasStore(r.Members(), store) }

// HasStandby reports whether a process is a standby.
func (r Record) HasStandby(p Proc) bool { return slices.Contains(r.Standbys(), p) }

// Served reports whether a closed cell's pair is the last that served.
func (r Record) Served() bool { return r.Marker.Epoch != 0 && r.Base >= r.Marker.Position }

// Names reports whether the record gives the store any part.
func (r Record) Names(store NodeID) bool {
	return slices.Contains([]NodeID{
		r.Home.Store, r.Standby.Store, r.Second.Store, r.Spare, r.Plan.Source.Store, r.Plan.Home.Store, r.Plan.Standby.Store, r.Plan.Second.Store,
	}, store)
}

// BootsOf returns, in order, the boot ids that some records name. If they are more than most, it prefers those of the last records.
func BootsOf(records []Record, most int) (boots []BootID) {
	for _, r := range slices.Backward(records) {
		for _, p := range [...]Proc{r.Home, r.Standby, r.Second, r.Plan.Source, r.Plan.Home, r.Plan.Standby, r.Plan.Second} {
			if at, known := slices.BinarySearch(boots, p.Boot); p.Boot != 0 && !known && len(boots) < most {
				boots = slices.Insert(boots, at, p.Boot)
			}
		}
	}
	return boots
}

// Route is what a gateway needs of a record.
type Route struct {
	Cell                 ID
	Epoch                Epoch
	State                State
	Home, Standby, Spare NodeID
	// NextHome is the plan's home, set only while CatchingUp.
	NextHome NodeID
	Stuck    bool
	// Second is the second standby, or zero.
	Second NodeID
}

// Route returns the record's route.
func (r Record) Route() Route {
	return Route{r.Cell, r.Epoch, r.State, r.Home.Store, r.Standby.Store, r.Spare, r.Plan.Home.Store, r.Stuck, r.Second.Store}
}
