package failover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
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
	settings settings
	// asked has who asked for each cell's move, until the cell has arrived.
	asked [cell.Count]string
	// before has where each of those cells belonged until then.
	before place.Table
	// displaced marks the cells that a fault has moved, until they are back.
	displaced [cell.Count]bool
	events    []Event
	// unconfirmed marks the records that may not be the newest; see restart.go.
	unconfirmed [cell.Count]bool
	// from has the epoch that each cell's latest step began in; see rival.go.
	from [cell.Count]cell.Epoch
	// signedOff has the epoch of each cell's latest force that was signed off.
	signedOff [cell.Count]cell.Epoch
	backup    Backup
}

// command is one entry of the replicated log.
type command struct {
	time  time.Time
	steps []step
	// settings, if set, makes the command all or nothing.
	settings *settings
	// by and note describe an operator's change, and asks lists the cells that
	// it sends somewhere else.
	by, note string
	asks     []cell.ID
	// ifEpoch, unless zero, must be the epoch of ifCell for the settings to change.
	ifCell  cell.ID
	ifEpoch cell.Epoch
	// restarted makes every record unconfirmed. Only logs of version 1 hold such a command.
	restarted bool
	// signOff, if set, signs a force off.
	signOff *signOff
	replan  *replan
	backup  *Backup
}

// replan is the planner's own change of the wanted placement. It is dropped if an operator
// has changed the settings since revision, and never makes an operator's change fail.
type replan struct {
	revision uint64
	moves    []plannedMove
}

type plannedMove struct {
	cell cell.ID
	to   Placement
}

// signOff names a force by its cell and epoch.
type signOff struct {
	cell   cell.ID
	forced cell.Epoch
}

// step takes one cell through one or more records. They stand or fall together:
// a plan must never land on some other leader's record of the same epoch.
type step struct {
	cell    cell.ID
	from    cell.Epoch
	records []cell.Record
	cause   Cause
	store   cell.NodeID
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
func Readable(encoded []byte) bool { return decode(encoded, new(command), codeCommand) == nil }

// Apply carries out a committed command, and returns the latest record of each
// cell that it changed. A move from an epoch that has passed is skipped, so a
// command may be proposed twice. After an error the state is as it was.
func (s *State) Apply(encoded []byte) ([]cell.Record, error) {
	var cmd command
	if err := decode(encoded, &cmd, codeCommand); err != nil {
		return nil, fmt.Errorf("read command: %w", err)
	}
	// A new leader may have made a step before it learnt that the record is unconfirmed.
	stale := func(st step) bool {
		return s.records[st.cell].Epoch != st.from || s.unconfirmed[st.cell] && st.cause != CauseRecovered
	}
	if cmd.settings != nil {
		moved := cmd.ifEpoch != 0 && s.records[cmd.ifCell].Epoch != cmd.ifEpoch
		if moved || cmd.settings.revision != s.settings.revision+1 || slices.ContainsFunc(cmd.steps, stale) {
			return nil, ErrOvertaken
		}
		s.applySettings(&cmd)
	}
	if cmd.replan != nil && cmd.replan.revision == s.settings.revision {
		for _, m := range cmd.replan.moves {
			s.ask(m.cell, cmp.Or(s.asked[m.cell], byPlanner))
			s.settings.wanted[m.cell] = m.to
			s.maybeArrive(m.cell)
		}
	}
	if cmd.restarted {
		s.doubtRecords()
	}
	var changed []cell.Record
	for _, st := range cmd.steps {
		if !stale(st) {
			s.applyStep(&cmd, st)
			changed = append(changed, s.records[st.cell])
		}
	}
	s.events = s.events[max(0, len(s.events)-MaxEvents):]
	return changed, nil
}

func (s *State) applySettings(cmd *command) {
	for _, id := range cmd.asks {
		s.ask(id, cmd.by)
	}
	s.settings = *cmd.settings
	// A cell that an evacuation has yet to move is at its wanted placement, and has not arrived.
	for id := 0; id < cell.Count && s.settings.evacuated == [cell.Sites]bool{}; id++ {
		s.maybeArrive(cell.ID(id))
	}
	if cmd.backup != nil {
		s.backup = *cmd.backup
	}
	if cmd.signOff != nil {
		s.signedOff[cmd.signOff.cell] = cmd.signOff.forced
	}
	if cmd.note != "" {
		s.log(Event{Time: cmd.time, Cause: CauseOperator, By: cmd.by, Note: cmd.note})
	}
}

func (s *State) applyStep(cmd *command, st step) {
	by := cmd.by
	if st.cause == CauseOperator {
		by = s.asked[st.cell]
	}
	if st.cause == CauseRecovered {
		s.unconfirmed[st.cell] = false
	}
	s.from[st.cell] = st.from
	for _, r := range st.records {
		s.records[st.cell] = r
		if r.State == cell.Isolated && st.cause != CauseOperator && !st.cause.Routine() {
			s.displaced[st.cell] = true
		}
		at := place.Of(r)
		if r.State == cell.CatchingUp {
			at = Placement{Home: r.Plan.Home.Store, Standby: r.Plan.Standby.Store}
		}
		s.log(Event{Time: cmd.time, Cell: r.Cell, Epoch: r.Epoch, State: r.State, Placement: at, Cause: st.cause, Store: st.store, By: by})
	}
	s.maybeArrive(st.cell)
}

// ask notes who is about to change a cell's wanted placement.
func (s *State) ask(id cell.ID, by string) {
	if s.asked[id] == "" {
		s.before[id] = s.settings.wanted[id]
	}
	s.asked[id] = by
}

func (s *State) maybeArrive(id cell.ID) {
	if r := s.records[id]; r.State == cell.Serving && place.Of(r) == s.settings.wanted[id] {
		s.asked[id], s.before[id], s.displaced[id] = "", Placement{}, false
	}
}

func (s *State) log(e Event) {
	e.Seq = s.LastEvent() + 1
	s.events = append(s.events, e)
}

// Snapshot encodes the whole state.
func (s *State) Snapshot() []byte { return encode(s, codeState) }

// Restore replaces the state with a snapshot, or leaves it and returns an error.
func (s *State) Restore(snapshot []byte) error {
	var restored State
	if err := decode(snapshot, &restored, codeState); err != nil {
		return fmt.Errorf("read snapshot: %w", err)
	}
	*s = restored
	return nil
}

// Started reports whether the cells have records. They get them all at once.
func (s *State) Started() bool { return s.records[0].Epoch > 0 }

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
func (s *State) Mode(store cell.NodeID) Mode { return s.settings.mode(store) }

// Added reports whether a store has been let take cells, at the first boot or by an operator.
func (s *State) Added(store cell.NodeID) bool { return s.settings.isAdded(store) }

// Pinned reports whether an operator has chosen a cell's pair.
func (s *State) Pinned(id cell.ID) bool { return s.settings.pinned[id] }

// Paused reports whether an operator has stopped moves for balance.
func (s *State) Paused() bool { return s.settings.paused }

// Evacuated reports whether homes and standbys are being kept out of a site.
func (s *State) Evacuated(site cell.Site) bool { return s.settings.evacuated[site] }

// Holds returns the holds that have not expired.
func (s *State) Holds(wall time.Time) []Hold {
	return slices.DeleteFunc(slices.Clone(s.settings.holds), func(h Hold) bool { return !wall.Before(h.Until) })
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
