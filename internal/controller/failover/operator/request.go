// Package operator checks operators' requests, and turns those that it accepts into commands for the replicated log.
package operator

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Op is a kind of operator's change.
type Op string

// The operations, and the fields of a Request that each one reads.
const (
	OpMove      Op = "move"             // Cell, and Home or Standby or both.
	OpEvacuate  Op = "evacuate"         // Site.
	OpRestore   Op = "restore"          // Site.
	OpAdd       Op = "add"              // Store or Site.
	OpDrain     Op = "drain"            // Store or Site.
	OpRetire    Op = "retire"           // Store or Site, and ConfirmStopped unless all that it names are up.
	OpRebalance Op = "rebalance"        // Nothing.
	OpHold      Op = "hold"             // Cell or Site or neither; Reason, For, Failover.
	OpRelease   Op = "release"          // Cell or Site, or neither for every hold.
	OpStop      Op = "stop"             // Cell, or nothing for every cell.
	OpForce     Op = "force"            // Cell and, but in a dry run, Keeps; optionally Store and ConfirmStopped.
	OpSignOff   Op = "sign_off"         // Cell and Reason.
	OpRecover   Op = "recover"          // AcceptLoss, if its dry run has Losses.
	OpFound     Op = "found"            // Nothing.
	OpFinalize  Op = "finalize"         // Optionally IgnoreSilent.
	OpNote      Op = "note"             // Reason.
	OpBackup    Op = "backup"           // Backup.
	OpRetry     Op = "quarantine_retry" // Calls.
	OpDrop      Op = "quarantine_drop"  // Calls.
)

// Request is a change that an operator asks for. Sites and stores go by name.
type Request struct {
	Op Op `json:"op"`
	// By says who asks, for the log of events.
	By   string   `json:"by"`
	Cell *cell.ID `json:"cell,omitempty"`
	// IfEpoch, unless zero, must be the epoch of Cell.
	IfEpoch cell.Epoch `json:"if_epoch,omitempty"`
	Site    string     `json:"site,omitempty"`
	Store   string     `json:"store,omitempty"`
	// Home and Standby each name a store, or a site to choose one from.
	Home    string `json:"home,omitempty"`
	Standby string `json:"standby,omitempty"`
	// Reason, For and Failover describe a Hold. A sign-off and a note have a Reason too.
	Reason   string        `json:"reason,omitempty"`
	For      time.Duration `json:"for_ns,omitempty"`
	Failover bool          `json:"failover,omitempty"`
	// Keeps, such as "5/7", is the last entry that a force is to keep, as its dry run gave it.
	Keeps string `json:"keeps,omitempty"`
	// IgnoreSilent lets an upgrade be finalized though some gateways or routers have not reported.
	IgnoreSilent bool `json:"ignore_silent,omitempty"`
	// AcceptLoss lets a recovery go on though it may lose acknowledged writes.
	AcceptLoss bool `json:"accept_loss,omitempty"`
	// ConfirmStopped is the operator's word that processes are stopped, and not just out of reach:
	// both members of the pair that a force gives up, or the stores that are retired.
	ConfirmStopped bool         `json:"confirm_stopped,omitempty"`
	Backup         *meta.Backup `json:"backup,omitempty"`
	// Calls has the ids of quarantined calls.
	Calls []uint64 `json:"calls,omitempty"`
}

// unread names a field that is set, and that the operation would ignore. A hold that
// was meant for one store would otherwise hold every cell.
func (r Request) unread() string {
	for _, field := range []struct {
		name    string
		set     bool
		readers []Op
	}{
		{"cell", r.Cell != nil, []Op{OpMove, OpHold, OpRelease, OpStop, OpForce, OpSignOff}},
		{"site", r.Site != "", []Op{OpEvacuate, OpRestore, OpAdd, OpDrain, OpRetire, OpHold, OpRelease, OpStop}},
		{"store", r.Store != "", []Op{OpAdd, OpDrain, OpRetire, OpForce}},
		{"home or standby", r.Home != "" || r.Standby != "", []Op{OpMove}},
		{"reason", r.Reason != "", []Op{OpHold, OpSignOff, OpNote}},
		{"for_ns or failover", r.For != 0 || r.Failover, []Op{OpHold}},
		{"keeps", r.Keeps != "", []Op{OpForce}},
		{"confirm_stopped", r.ConfirmStopped, []Op{OpForce, OpRetire}},
		{"accept_loss", r.AcceptLoss, []Op{OpRecover}},
		{"ignore_silent", r.IgnoreSilent, []Op{OpFinalize}},
		{"calls", r.Calls != nil, []Op{OpRetry, OpDrop}},
		{"backup", r.Backup != nil, []Op{OpBackup}},
	} {
		if field.set && !slices.Contains(field.readers, r.Op) {
			return field.name
		}
	}
	return ""
}

// Change is an accepted Request. Nothing happens until Command is committed, so
// a dry run shows the Change and drops it.
type Change struct {
	Command []byte `json:"-"`
	Summary string `json:"summary"`
	// Warnings say what the change puts at risk.
	Warnings []string `json:"warnings"`
	// Losses has those of a recovery's warnings by which it may lose acknowledged writes.
	Losses []string `json:"losses,omitempty"`
	// Cells lists the cells that will move. The change is complete once each
	// has CellStatus.Settled or, after a force or a recovery, is active.
	Cells []int `json:"cells"`
	// Keeps is the last entry that a force keeps.
	Keeps string `json:"keeps,omitempty"`
}

// Code classifies a Refusal.
type Code string

// The codes.
const (
	// CodeInvalid means that the request is incomplete or names something unknown.
	CodeInvalid Code = "invalid_request"
	// CodeWrongEpoch means that IfEpoch did not hold.
	CodeWrongEpoch Code = "wrong_epoch"
	// CodeUnsafe means that the change would risk a promise.
	CodeUnsafe Code = "unsafe"
	// CodeNotNow means that the change does not fit the cluster's present state.
	CodeNotNow Code = "not_now"
)

// Refusal is the error of a Request that changed nothing.
type Refusal struct {
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
}

func (r *Refusal) Error() string { return r.Detail }

func refuse(code Code, format string, args ...any) error {
	return &Refusal{code, fmt.Sprintf(format, args...)}
}
