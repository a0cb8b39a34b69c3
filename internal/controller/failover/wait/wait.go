// Package wait says, in an operator's terms, what a cell is waiting for.
package wait

// Wait says what a cell is waiting for. Remedy is set if an operator can help.
type Wait struct {
	Reason string `json:"reason"`
	Detail string `json:"detail"`
	Remedy string `json:"remedy"`
}

// For returns a Wait.
func For(reason, detail, remedy string) Wait { return Wait{reason, detail, remedy} }

// The reasons for which a cell takes no writes.
const (
	FirstBoot      = "first_boot"
	RecordsLost    = "records_lost"
	MemberBehind   = "member_behind"
	Unconfirmed    = "unconfirmed"
	OldConfig      = "old_config"
	PairDown       = "pair_down"
	Unverified     = "unverified"
	BelowFloor     = "below_floor"
	Forced         = "forced"
	NoCompleteCopy = "no_complete_copy"
	NoSecondSite   = "no_second_site"
	NotCommitting  = "not_committing"
	Switching      = "switching"
	Disputed       = "disputed"
)

// The reasons for which a cell is active but not settled.
const (
	StandbyCopying = "standby_copying"
	SpareCopying   = "spare_copying"
	Held           = "held"
	Store          = "store_away"
	Blocked        = "blocked"
	Turn           = "turn"
)

// CopyConfiguration is the remedy for a member whose list of nodes is out of date.
const CopyConfiguration = "copy the newest cluster.yaml to every member"

// RollOut is the remedy for a new store that too few running nodes know of, and StartOrRetire that for one which waits for stores that are down.
const (
	RollOut       = "copy the newest cluster.yaml to every machine"
	StartOrRetire = "start them on the newest cluster.yaml, or a new machine under a lost store's name, " +
		"or run `cellgate store retire NAME --confirm-stopped` for each that is gone for good"
)

// FoundIfNew is the remedy for nodes that all have empty folders.
const FoundIfNew = "if the cluster has run before, stop every member, and only then start its nodes on their data folders, checking the mounts and data_dir; " +
	"only if it is to begin empty, run `cellgate found`"
