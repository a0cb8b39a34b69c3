package failover

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/operator"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/placement"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
)

// The Coordinator's callers need only this package. These are the names that it takes and returns.

// The agreed state.
type (
	State     = meta.State
	Event     = meta.Event
	Cause     = meta.Cause
	Mode      = meta.Mode
	Hold      = meta.Hold
	Backup    = meta.Backup
	GivenUp   = meta.GivenUp
	Roster    = meta.Roster
	Placement = place.Placement
)

// Operators' requests.
type (
	Request = operator.Request
	Op      = operator.Op
	Change  = operator.Change
	Refusal = operator.Refusal
	Code    = operator.Code
)

// What a member knows.
type (
	Health  = facts.Health
	Loss    = placement.Loss
	Reading = facts.Reading
	Wait    = wait.Wait
)

// NewState returns the state before any command.
func NewState() *State { return meta.NewState() }

// Readable reports whether State.Apply could read a command.
func Readable(command []byte) bool { return meta.Readable(command) }

// PlainText reports whether an operator's name or reason is fit for an event.
func PlainText(s string) bool { return operator.PlainText(s) }

// ErrOvertaken is the error of an operator's command that came too late to have an effect.
var ErrOvertaken = meta.ErrOvertaken

// RolloutPrefix begins the name under which a rollout places its holds.
const RolloutPrefix = meta.RolloutPrefix

// Limits.
const (
	MaxEvents   = meta.MaxEvents
	MaxActions  = meta.MaxActions
	MaxSwitches = placement.MaxSwitches
	MinRetain   = operator.MinRetain
)

// The operations, and the codes of their refusals.
const (
	OpMove      = operator.OpMove
	OpEvacuate  = operator.OpEvacuate
	OpRestore   = operator.OpRestore
	OpAdd       = operator.OpAdd
	OpDrain     = operator.OpDrain
	OpRetire    = operator.OpRetire
	OpRebalance = operator.OpRebalance
	OpHold      = operator.OpHold
	OpRelease   = operator.OpRelease
	OpStop      = operator.OpStop
	OpForce     = operator.OpForce
	OpSignOff   = operator.OpSignOff
	OpFound     = operator.OpFound
	OpRecover   = operator.OpRecover
	OpFinalize  = operator.OpFinalize
	OpNote      = operator.OpNote
	OpBackup    = operator.OpBackup
	OpRetry     = operator.OpRetry
	OpDrop      = operator.OpDrop

	CodeInvalid = operator.CodeInvalid
	CodeUnsafe  = operator.CodeUnsafe
	CodeNotNow  = operator.CodeNotNow
)

// The modes, healths, causes and waits that callers tell apart.
const (
	ModeActive   = meta.ModeActive
	ModeDraining = meta.ModeDraining
	ModeRetired  = meta.ModeRetired

	HealthUp   = facts.HealthUp
	HealthDead = facts.HealthDead

	CauseReady     = meta.CauseReady
	CauseRecovered = meta.CauseRecovered
	CauseStoreDead = meta.CauseStoreDead

	WaitBlocked        = wait.Blocked
	WaitDisputed       = wait.Disputed
	WaitFirstBoot      = wait.FirstBoot
	WaitHeld           = wait.Held
	WaitMemberBehind   = wait.MemberBehind
	WaitNoCompleteCopy = wait.NoCompleteCopy
	WaitOldConfig      = wait.OldConfig
	WaitPairDown       = wait.PairDown
	WaitRecordsLost    = wait.RecordsLost
	WaitStore          = wait.Store
	WaitUnverified     = wait.Unverified
)
