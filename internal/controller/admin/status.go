// Package admin defines the admin HTTP API of the controller's members: its
// JSON types, and a client that finds the leader.
package admin

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// Status is one member's view of the cluster. Sites and nodes appear by name.
type Status struct {
	// Leader is the member that leads, or "" if none is known.
	Leader string `json:"leader"`
	// Member is the member that answered. Its view is the leader's if the two
	// are equal, and may be out of date otherwise.
	Member string `json:"member"`
	// Term and Applied are the member's Raft term and the last entry it applied.
	Term    uint64 `json:"term"`
	Applied uint64 `json:"applied"`
	// LastEvent is the Seq of the latest event.
	LastEvent uint64 `json:"last_event"`
	// Booting says that the member waits to hear from three others.
	Booting bool `json:"booting"`
	// Lost counts the cells whose latest records the controller has lost.
	Lost int `json:"records_lost"`
	// Unreported names the stores that have not reported their records, while any
	// cell is Unconfirmed.
	Unreported []string `json:"unreported_stores,omitempty"`
	// Cells has every cell, in order. Before the first records exist, each has
	// epoch 0 and says what it waits for.
	Cells   []Cell   `json:"cells"`
	Sites   []Site   `json:"sites"`
	Regions []Region `json:"regions"`
	// Links has the links between sites that are down, in each direction.
	Links       []Link      `json:"cut_links"`
	Stores      []Store     `json:"stores"`
	Gateways    Gateways    `json:"gateways"`
	Holds       []Hold      `json:"holds"`
	Operations  []Operation `json:"operations"`
	Nodes       []Node      `json:"nodes"`
	Rollout     Rollout     `json:"rollout"`
	Incarnation Incarnation `json:"incarnation"`
	// Version is the cluster's. A member on b12e7723 leaves it out.
	Version version.Version `json:"version"`
	// BalanceStopped says that nothing moves for balance, since an operator has stopped the work under way.
	BalanceStopped bool `json:"balance_stopped,omitempty"`
	// Backup is nil if none was ever started.
	Backup *Backup `json:"backup,omitempty"`
	// BackupOptional says that the member's configuration has `backup: none`.
	BackupOptional bool `json:"backup_optional,omitempty"`
	// ColdBytes is the size of the history that has left the stores, in one of its places.
	ColdBytes  uint64     `json:"cold_bytes"`
	Quarantine Quarantine `json:"quarantine"`
	// Places is nil in a cluster with no cold history, and from a member on 068a7675.
	Places *Places `json:"history_places,omitempty"`
	// FailedShare is the share of requests that failed in each of the last five seconds, at least.
	FailedShare float64 `json:"failed_share"`
	// Waits is what GroupWaits makes of the cells.
	Waits []WaitGroup `json:"waits"`
	// Findings is what Diagnose makes of all the above.
	Findings []Finding `json:"findings"`
}

// Count returns the number of cells in a state.
func (s *Status) Count(state cell.State) int {
	n := 0
	for _, c := range s.Cells {
		if c.State == state {
			n++
		}
	}
	return n
}

// Closed returns the number of cells that take no writes.
func (s *Status) Closed() (n int) {
	for _, c := range s.Cells {
		if c.Closed {
			n++
		}
	}
	return n
}

// Serving reports whether every cell is serving.
func (s *Status) Serving() bool { return s.Count(cell.Serving) == cell.Count }

// Cell is a cell's record, with what its stores report.
type Cell struct {
	Cell cell.ID `json:"cell"`
	// Region is empty for a cell of the ids that are in none.
	Region string     `json:"region"`
	Epoch  cell.Epoch `json:"epoch"`
	State  cell.State `json:"state"`
	// Home, Standby and Spare are sites.
	Home         string `json:"home"`
	Standby      string `json:"standby"`
	Spare        string `json:"spare"`
	HomeStore    string `json:"home_store"`
	StandbyStore string `json:"standby_store"`
	SpareStore   string `json:"spare_store"`
	// Standbys has the site of each standby that writes wait for, and StandbyStores their stores. Standby is the first.
	Standbys      []string `json:"standbys"`
	StandbyStores []string `json:"standby_stores"`
	// OnTwoSites says that the cell is to have two standbys and has one, so that it bears the loss of one site and not two.
	OnTwoSites bool `json:"on_two_sites,omitempty"`
	// Closed says that the cell takes no writes: it is between pairs and not
	// Moving, or its pair is down or broken and has not been replaced.
	Closed bool `json:"closed"`
	// Moving says that the cell is in a planned move that is keeping to time.
	// Gateways hold its requests for a moment, and none fails.
	Moving bool `json:"moving"`
	// FillingSpare says that a planned move has named a spare that is not current yet.
	FillingSpare bool `json:"filling_spare,omitempty"`
	// Stuck says that no safe way to reopen the cell exists at present.
	Stuck bool `json:"stuck"`
	// Unconfirmed says that most members have restarted, and the cell cannot move
	// until the stores have shown that its record is the newest.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Restoring says that a restore has closed the cell to callers.
	Restoring bool `json:"restoring,omitempty"`
	// Force is the cell's latest force, until an operator signs it off.
	Force *cell.Force `json:"unsigned_force,omitempty"`
	// Forces has the latest two that took effect, and Forcing says that another's plan is under way.
	Forces  []cell.Force `json:"forces"`
	Forcing bool         `json:"forcing,omitempty"`
	// GivenUp has the forces that may have lost more than any store will list.
	GivenUp []failover.GivenUp `json:"given_up,omitempty"`
	// Settled says that the cell is serving where it belongs. If not, Wait is a
	// code for what it waits for, Reason says so in words, and Remedy says what
	// an operator can do, if anything.
	Settled bool   `json:"settled"`
	Wait    string `json:"wait,omitempty"`
	Reason  string `json:"reason,omitempty"`
	Remedy  string `json:"remedy,omitempty"`
	// Wanted is where the cell belongs.
	Wanted Placement `json:"wanted"`
	// Pinned says that an operator has chosen its pair, which balancing then leaves alone.
	Pinned bool `json:"pinned,omitempty"`
	// StandbyLag and SpareLag are the home's view of its followers. The standby's includes
	// the writes that have yet to commit, and is at least the age of the oldest.
	StandbyLag Lag `json:"standby_lag"`
	SpareLag   Lag `json:"spare_lag"`
	// Protected says that a third copy, the spare or a second standby, is ready and close enough to take over.
	Protected bool   `json:"protected"`
	Copies    []Copy `json:"copies"`
	// Work and EntriesPerSecond are what its home answered or received, and logged, in the last second.
	// A short answer is one unit of work, and a long one is one more for each 256 bytes. An arriving transfer is about one.
	Work             uint64 `json:"work"`
	EntriesPerSecond uint64 `json:"entries_per_second"`
}

// Placement names a cell's stores.
type Placement struct {
	Home    string `json:"home_store"`
	Standby string `json:"standby_store"`
	Spare   string `json:"spare_store"`
}

// Lag is how far a follower's applied state is behind its home.
type Lag struct {
	Entries uint64 `json:"entries"`
	Millis  int64  `json:"ms"`
}

// Copy is a store's latest report on its copy of a cell.
type Copy struct {
	Store string `json:"store"`
	Site  string `json:"site"`
	// Role is home, standby, spare, witness, next_home, next_standby or none.
	Role    string     `json:"role"`
	Epoch   cell.Epoch `json:"epoch"`
	Last    cell.Mark  `json:"last"`
	Applied cell.Mark  `json:"applied"`
	// Complete says that no gap lies between the copy's state and its log.
	Complete bool `json:"complete"`
	// Unindexed says that it has yet to index some of the volumes that the cell was restored with, and so cannot tell that a key
	// is new. Indexed counts the others.
	Unindexed bool   `json:"unindexed,omitempty"`
	Indexed   uint32 `json:"indexed_volumes,omitempty"`
	// Verified says that the copy is of the pair and has not restarted, so it
	// holds every acknowledged write.
	Verified  bool  `json:"verified"`
	AgeMillis int64 `json:"age_ms"`
	// Fetched rises for as long as a snapshot for the copy makes progress.
	Fetched uint64 `json:"fetched,omitempty"`
}

// Ready reports whether the copy could serve the cell, once it has caught up.
func (c Copy) Ready() bool { return c.Complete && !c.Unindexed }

// Site is the health and load of one site.
type Site struct {
	Name  string `json:"name"`
	Alive bool   `json:"alive"`
	// Of the site's Members of the controller, so many are heard. MemberAlive says that none is missing.
	Members      int  `json:"members"`
	MembersHeard int  `json:"members_heard"`
	MemberAlive  bool `json:"member_alive"`
	// Unreported says that the member to which its gateways and routers report is not heard.
	Unreported bool `json:"unreported,omitempty"`
	Evacuated  bool `json:"evacuated"`
	// Unabsorbed counts the cells for which no disk would have room for a third copy, if the site were lost.
	Unabsorbed int `json:"unabsorbed_cells"`
	// IfLost is only in a leader's view, once every store that is up has reported.
	IfLost *Loss `json:"if_lost,omitempty"`
	Load
}

// Load counts the cells in which a site or store has each part.
type Load struct {
	Homes    int `json:"homes"`
	Standbys int `json:"standbys"`
	Spares   int `json:"spares"`
}

// Link is the direction from one site to another.
type Link struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// Store is the health and load of one store.
type Store struct {
	Name   string          `json:"name"`
	Site   string          `json:"site"`
	Alive  bool            `json:"alive"`
	Health failover.Health `json:"health"`
	Mode   failover.Mode   `json:"mode"`
	// Unused says that it has never been added, and so gets no cells.
	Unused bool `json:"unused,omitempty"`
	// Witness says that it has saved the controller's last leap, and counts towards the next.
	Witness bool `json:"witness"`
	// Once it is Measured, StateBytes is the size of its copies, and FreeBytes what more may take of its disk.
	Measured   bool   `json:"measured"`
	StateBytes uint64 `json:"state_bytes"`
	FreeBytes  uint64 `json:"free_bytes"`
	// Leaving says that the store is shutting down, and Full that its disk has
	// no room for more copies.
	Leaving bool `json:"leaving"`
	Full    bool `json:"full"`
	// DiskFault says that it has found damage, or failed to read, in the last hour.
	DiskFault bool `json:"disk_fault"`
	// Slow says that the store fell behind with less work than others do, and has not
	// yet been well for long enough to get its cells back.
	Slow bool `json:"slow"`
	// Remote says that the store is up, but cut off from most members or badly linked to other stores.
	Remote bool `json:"remote"`
	// Work and CPU are the last second's units of work, and the cores that they took.
	// WaitMillis is the longest that any of it has lately waited.
	Work       uint64  `json:"work"`
	CPU        float64 `json:"cpu"`
	WaitMillis int64   `json:"wait_ms"`
	// StallMillis is how long its oldest sync or step of work has waited.
	StallMillis int64 `json:"stall_ms"`
	Load
}

// Gateways says how current the gateways' routes are.
type Gateways struct {
	// Count is the number of subscribed gateways, and Current the number that
	// have confirmed the present table.
	Count   int `json:"count"`
	Current int `json:"current"`
	// SpreadMillis is the time from the latest change to its latest
	// confirmation, counted from when the gateway's member learnt of the commit.
	SpreadMillis float64 `json:"spread_ms"`
}

// Hold is a pause of the automation.
type Hold struct {
	// Scope is "all", "cell N" or "site NAME".
	Scope string `json:"scope"`
	// Failover says that even the moves which answer a fault are held.
	Failover bool      `json:"failover"`
	Reason   string    `json:"reason"`
	Who      string    `json:"who"`
	Expires  time.Time `json:"expires"`
}

// Operation is unfinished work on cells that take writes.
type Operation struct {
	// Kind is "evacuate" or "drain", with its Target, or "move", which counts all
	// the cells that are on their way to a store that is up.
	Kind   string `json:"kind"`
	Target string `json:"target"`
	// Remaining is the number of cells still to be changed.
	Remaining int `json:"remaining"`
}

// MemberStores lists the stores of the home and of its standbys.
func (c Cell) MemberStores() []string {
	if len(c.StandbyStores) < 2 {
		return []string{c.HomeStore, c.StandbyStore}
	}
	return append([]string{c.HomeStore}, c.StandbyStores...)
}

// ThirdStore names that of the second standby, or else of the spare.
func (c Cell) ThirdStore() string {
	if len(c.StandbyStores) < 2 {
		return c.SpareStore
	}
	return c.StandbyStores[1]
}

// WaitsFor reports whether the cell's writes wait for a site.
func (c Cell) WaitsFor(site string) bool {
	return c.Home == site || c.Standby == site || slices.Contains(c.Standbys, site)
}
