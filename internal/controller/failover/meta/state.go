// Package meta is the cluster's metadata, on which the controller's members agree: each cell's record,
// the operators' settings and the log of events. It changes only by commands from the replicated log.
package meta

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// MaxEvents is how many events a State keeps. A site's loss and return take
// about a thousand.
const MaxEvents = 8192

// ErrOvertaken means that a cell or the settings changed between the making of
// an operator's command and its turn in the log. It had no effect.
var ErrOvertaken = errors.New("the cluster changed in the meantime")

// State is what the members agree on. It depends only on the commands applied.
type State struct {
	records  [cell.Count]cell.Record
	settings Settings
	// asked has who asked for each cell's move, until the cell has arrived.
	asked [cell.Count]string
	// before has where each of those cells belonged until then.
	before place.Table
	// displaced marks the cells that a fault has moved, until they are back.
	displaced [cell.Count]bool
	// unmoved is the opposite of MayHaveBeenMoved.
	unmoved [cell.Count]bool
	events  []Event
	// actions has the events that are no moves, for longer.
	actions []action
	// unconfirmed marks the records that may not be the newest; see Doubt.
	unconfirmed [cell.Count]bool
	// from has the epoch that each cell's latest step began in.
	from [cell.Count]cell.Epoch
	// forces has each cell's latest, the oldest first.
	forces [cell.Count][]Force
	// signedOff has the epoch of each cell's latest force that was signed off.
	signedOff [cell.Count]cell.Epoch
	backup    Backup
	// unbackedFrom is as UnbackedFrom returns it.
	unbackedFrom [cell.Count]cell.Epoch
	version      version.Version
	quarantine   quarantine.List
	roster       Roster
}

// NewState returns the state before any command: no cell has a record.
func NewState() *State {
	s := new(State)
	for id := range s.records {
		s.records[id].Cell = cell.ID(id)
	}
	return s
}

// Readable reports whether Apply could read a command.
func Readable(encoded []byte) bool {
	return decode(encoded, new(Command), codeCommand, readCommandV1) == nil
}

// Apply carries out a committed command, and returns the latest record of each
// cell that it changed. A move from an epoch that has passed is skipped, so a
// command may be proposed twice. After an error the state is as it was.
func (s *State) Apply(encoded []byte) ([]cell.Record, error) {
	var cmd Command
	if err := decode(encoded, &cmd, codeCommand, readCommandV1); err != nil {
		return nil, fmt.Errorf("read command: %w", err)
	}
	if cmd.Roster != nil {
		return nil, s.applyRoster(&cmd)
	}
	// A new leader may have made a step before it learnt that the record is unconfirmed.
	stale := func(st Step) bool {
		return s.records[st.Cell].Epoch != st.From || s.unconfirmed[st.Cell] && st.Cause != CauseRecovered
	}
	if cmd.Settings != nil {
		moved := cmd.IfEpoch != 0 && s.records[cmd.IfCell].Epoch != cmd.IfEpoch
		if moved || cmd.Settings.Revision != s.settings.Revision+1 || slices.ContainsFunc(cmd.Steps, stale) {
			return nil, ErrOvertaken
		}
		s.applySettings(&cmd)
	}
	s.advance(cmd.Version)
	for _, t := range cmd.Tallies {
		s.applyTally(cmd.Time, t)
	}
	for _, v := range cmd.Verdicts {
		s.applyVerdict(cmd.Time, v)
	}
	if cmd.Replan != nil && cmd.Replan.Revision == s.settings.Revision {
		for _, m := range cmd.Replan.Moves {
			s.ask(m.Cell, cmp.Or(s.asked[m.Cell], ByPlanner))
			s.settings.Wanted[m.Cell] = m.To
			s.maybeArrive(m.Cell)
		}
	}
	if cmd.restarted {
		s.doubtRecords()
	}
	var changed []cell.Record
	for _, st := range cmd.Steps {
		if !stale(st) {
			s.applyStep(&cmd, st)
			changed = append(changed, s.records[st.Cell])
		}
	}
	s.trimEvents()
	return changed, nil
}

func (s *State) trimEvents() { s.events = s.events[max(0, len(s.events)-MaxEvents):] }

func (s *State) applySettings(cmd *Command) {
	for _, id := range cmd.Asks {
		s.ask(id, cmd.By)
	}
	s.settings = *cmd.Settings
	// A cell that an evacuation has yet to move is at its wanted placement, and has not arrived.
	for id := 0; id < cell.Count && s.settings.Evacuated == 0; id++ {
		s.maybeArrive(cell.ID(id))
	}
	if cmd.Backup != nil {
		s.backup = *cmd.Backup
	}
	if cmd.Ruling != nil {
		s.quarantine.Set(cmd.Ruling.Entries, cmd.Ruling.State)
	}
	if cmd.Force != nil {
		s.addForce(*cmd.Force)
	}
	if cmd.SignOff != nil {
		s.signedOff[cmd.SignOff.Cell] = cmd.SignOff.Forced
	}
	if cmd.Note != "" {
		s.logAction(Event{Time: cmd.Time, By: cmd.By, Note: cmd.Note}, nil)
	}
}

func (s *State) applyStep(cmd *Command, st Step) {
	by := cmd.By
	if st.Cause == CauseOperator {
		by = s.asked[st.Cell]
	}
	if st.Cause == CauseRecovered {
		s.unconfirmed[st.Cell] = false
	}
	s.from[st.Cell] = st.From
	for _, r := range st.Records {
		if was := s.records[st.Cell]; was.ForcedPlan() && r.State == cell.Promoted {
			s.promoteForce(r.Cell, was.Epoch)
		}
		s.noteUnbacked(r, st.Cause)
		s.records[st.Cell] = r
		if r.State == cell.Isolated && st.Cause != CauseOperator && !st.Cause.Routine() {
			s.displaced[st.Cell] = true
		}
		at := place.Of(r)
		if r.State == cell.CatchingUp {
			at = place.Placement{Home: r.Plan.Home.Store, Standby: r.Plan.Standby.Store, Spare: r.Plan.Second.Store}
		}
		s.log(Event{Time: cmd.Time, Cell: r.Cell, Epoch: r.Epoch, State: r.State, Placement: at, Cause: st.Cause, Store: st.Store, By: by})
	}
	s.maybeArrive(st.Cell)
}

// ask notes who is about to change a cell's wanted placement.
func (s *State) ask(id cell.ID, by string) {
	if s.asked[id] == "" {
		s.before[id] = s.settings.Wanted[id]
	}
	s.asked[id] = by
}

func (s *State) maybeArrive(id cell.ID) {
	if r := s.records[id]; r.State == cell.Serving && place.Of(r) == s.settings.Wanted[id] {
		s.asked[id], s.before[id], s.displaced[id] = "", place.Placement{}, false
	}
}

func (s *State) log(e Event) {
	e.Seq = s.LastEvent() + 1
	s.events = append(s.events, e)
	s.noteMove(&e)
}

// Snapshot encodes the whole state.
func (s *State) Snapshot() []byte { return encode(s, codeState) }

// Restore replaces the state with a snapshot, or leaves it and returns an error.
func (s *State) Restore(snapshot []byte) error {
	var restored State
	if err := decode(snapshot, &restored, codeState, readStateV1); err != nil {
		return fmt.Errorf("read snapshot: %w", err)
	}
	*s = restored
	return nil
}

// Started reports whether the cells have records. They get them all at once.
func (s *State) Started() bool { return s.records[0].Epoch > 0 }

// Version returns the cluster's version.
func (s *State) Version() version.Version { return s.version.OrFirst() }

// Record returns a cell's record, whose epoch is zero until the state has Started.
func (s *State) Record(id cell.ID) cell.Record { return s.records[id] }

// UnsignedForce reports whether a cell has been forced since an operator last signed it off.
func (s *State) UnsignedForce(id cell.ID) bool {
	return s.records[id].LastForce().Epoch > s.signedOff[id]
}

// EpochSum adds up the cells' epochs. It rises with every change of a record.
func (s *State) EpochSum() (sum uint64) {
	for i := range s.records {
		sum += uint64(s.records[i].Epoch)
	}
	return sum
}

// Records returns a copy of every record, by cell. It is a whole table even before
// the state has Started: a store answers only that with its own later records.
func (s *State) Records() []cell.Record { return slices.Clone(s.records[:]) }

// Mode returns what operators have said of a store.
func (s *State) Mode(store cell.NodeID) Mode { return s.settings.Mode(store) }

// Added reports whether a store has been let take cells, at the first boot or by an operator.
func (s *State) Added(store cell.NodeID) bool { return s.settings.IsAdded(store) }

// Pinned reports whether an operator has chosen a cell's pair.
func (s *State) Pinned(id cell.ID) bool { return s.settings.Pinned[id] }

// Paused reports whether an operator has stopped moves for balance.
func (s *State) Paused() bool { return s.settings.Paused }

// Evacuated reports whether homes and standbys are being kept out of a site.
func (s *State) Evacuated(site cell.Site) bool { return s.settings.Evacuated.Has(site) }

// Holds returns the holds that have not expired.
func (s *State) Holds(wall time.Time) []Hold {
	return slices.DeleteFunc(slices.Clone(s.settings.Holds), func(h Hold) bool { return !wall.Before(h.Until) })
}

// LastEvent returns the Seq of the latest event.
func (s *State) LastEvent() uint64 {
	if len(s.events) == 0 {
		return 0
	}
	return s.events[len(s.events)-1].Seq
}

// Events returns a copy of the kept events whose Seq is above after, oldest first.
func (s *State) Events(after uint64) []Event {
	last := s.LastEvent()
	n := min(last-min(after, last), uint64(len(s.events)))
	return slices.Clone(s.events[len(s.events)-int(n):])
}

// InUse returns the records of the cells that a topology uses. They are the state's own, and must not be changed.
func (s *State) InUse(t *cell.Topology) []cell.Record { return s.records[:t.Cells()] }

// Settings returns the state's own settings. Settings.Next gives a copy that may be changed.
func (s *State) Settings() *Settings { return &s.settings }

// Asked returns who asked for a cell's move, until the cell has arrived.
func (s *State) Asked(id cell.ID) string { return s.asked[id] }

// Before returns where a cell belonged before that move was asked for.
func (s *State) Before(id cell.ID) place.Placement { return s.before[id] }

// Displaced reports whether a fault has moved a cell, and it is not back yet.
func (s *State) Displaced(id cell.ID) bool { return s.displaced[id] }

// From returns the epoch in which a cell's latest step began.
func (s *State) From(id cell.ID) cell.Epoch { return s.from[id] }

// LatestEvents yields the kept events, the latest first.
func (s *State) LatestEvents(yield func(*Event) bool) {
	for i := len(s.events) - 1; i >= 0; i-- {
		if !yield(&s.events[i]) {
			return
		}
	}
}
