package meta

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// ByPlanner stands for an operator's name in a move that the planner asked for.
const ByPlanner = "planner"

// Command is one entry of the replicated log.
type Command struct {
	Time  time.Time
	Steps []Step
	// Settings, if set, makes the command all or nothing.
	Settings *Settings
	// By and Note describe an operator's change, and Asks lists the cells that
	// it sends somewhere else.
	By, Note string
	Asks     []cell.ID
	// IfEpoch, unless zero, must be the epoch of IfCell for the settings to change.
	IfCell  cell.ID
	IfEpoch cell.Epoch
	// restarted makes every record unconfirmed. Only logs of version 1 hold such a command.
	restarted bool
	// SignOff, if set, signs a force off.
	SignOff *SignOff
	Replan  *Replan
	Backup  *Backup
	// Force is set if the one step is the plan of a force.
	Force *Force
	// Version, if it is later, becomes the cluster's.
	Version version.Version
	// Tallies are added to the record of operators' actions.
	Tallies []msg.Tally
	// Verdicts are added to the quarantine, and Ruling changes it.
	Verdicts []quarantine.Verdict
	Ruling   *Ruling
	// Roster, if set, is all that the command changes.
	Roster *RosterChange
}

// Replan is the planner's own change of the wanted placement. It is dropped if an operator
// has changed the settings since Revision, and never makes an operator's change fail.
type Replan struct {
	Revision uint64
	Moves    []PlannedMove
}

// PlannedMove gives a cell another place to belong.
type PlannedMove struct {
	Cell cell.ID
	To   place.Placement
}

// SignOff names a force by its cell and epoch.
type SignOff struct {
	Cell   cell.ID
	Forced cell.Epoch
}

// Step takes one cell through one or more records. They stand or fall together:
// a plan must never land on some other leader's record of the same epoch.
type Step struct {
	Cell    cell.ID
	From    cell.Epoch
	Records []cell.Record
	Reason
}

// NewStep returns the step that leads from one record through others.
func NewStep(from cell.Record, why Reason, records ...cell.Record) Step {
	return Step{from.Cell, from.Epoch, records, why}
}

// Encode returns what State.Apply takes.
func (c *Command) Encode() []byte { return encode(c, codeCommand) }
