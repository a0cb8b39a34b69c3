package meta

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Cause says why a record or a setting changed.
type Cause string

// The causes of leaving serving, or of giving up a plan.
const (
	CauseSiteDead   Cause = "site_dead"
	CauseStoreDead  Cause = "store_dead"
	CauseStalled    Cause = "store_stalled"
	CauseSlow       Cause = "store_slow"
	CauseFull       Cause = "store_full"
	CauseRestarted  Cause = "store_restarted"
	CauseLinkCut    Cause = "link_cut"
	CauseLeaving    Cause = "store_leaving"
	CauseNoProgress Cause = "no_progress"
	CauseUnreached  Cause = "log_unreached"
	CauseFailback   Cause = "failback"
	CauseUneven     Cause = "uneven"
	// CauseStandbys gives a cell its second standby, or takes that away.
	CauseStandbys Cause = "standbys"
	// CauseLogOutdated ends a plan whose log has turned out to lack entries.
	CauseLogOutdated Cause = "log_outdated"
	// CauseOperator is also the cause of every change of settings.
	CauseOperator Cause = "operator"
)

// The other causes.
const (
	CauseFirstBoot Cause = "first_boot"
	CausePlanFound Cause = "plan_found"
	CauseStuck     Cause = "stuck"
	CauseCaughtUp  Cause = "caught_up"
	CauseReady     Cause = "ready"
	CauseSpareLost Cause = "spare_lost"
	CauseForced    Cause = "forced"
	CauseRecovered Cause = "recovered"
	// CauseLogsCompared stands for CausePlanFound when both of the pair have restarted.
	CauseLogsCompared Cause = "logs_compared"
)

// Routine reports whether the controller chose the move, with no fault to force it.
func (c Cause) Routine() bool { return c == CauseFailback || c == CauseUneven || c == CauseStandbys }

// Reason is the cause of a move, and the store that gave it. The zero Reason is none.
type Reason struct {
	Cause Cause
	Store cell.NodeID
}

// At returns the reason that a store has given.
func (c Cause) At(store cell.NodeID) Reason { return Reason{c, store} }

// Event is one move of one cell or, if Epoch is zero, an operator's change.
type Event struct {
	// Seq counts events from 1, without gaps.
	Seq uint64 `json:"seq"`
	// Time is the leader's wall clock when it decided.
	Time  time.Time  `json:"time"`
	Cell  cell.ID    `json:"cell"`
	Epoch cell.Epoch `json:"epoch"`
	State cell.State `json:"state"`
	// Placement is that of the new record; while catching up, the next pair.
	place.Placement
	Cause Cause `json:"cause"`
	// Store is the store that gave cause, if one did.
	Store cell.NodeID `json:"store"`
	// By is the operator who asked. It is empty for the controller's own moves.
	By string `json:"by"`
	// Note describes an operator's change.
	Note string `json:"note"`
}
