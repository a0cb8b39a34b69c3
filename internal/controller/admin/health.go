package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/failover"
)

// Rules lists all that can be wrong with a cluster. A line here is all that a new
// finding needs to reach `status`, its checks, the page, the metrics and the alerts.
var Rules = []Rule{
	{"superseded", Outage, superseded},
	{"folders_differ", Outage, foldersDiffer},
	{"no_leader", Outage, noLeader},
	{"not_emptied", Outage, notEmptied},
	{"not_founded", Outage, notFounded},
	{"records_lost", Outage, recordsLost},
	{"cells_closed", Outage, cellsClosed},
	{"restore_unfinished", Outage, when((*Status).Restoring, "a restore keeps cells closed to callers; if `cellgate restore` has ended, run it again")},
	{"no_gateway", Outage, noGateway},
	{"requests_failing", Outage, requestsFailing},
	{codePoison, Outage, poison},
	{codeMessagesStalled, Outage, messagesStalled},
	{codeTimersFailing, Outage, timersFailing},
	{"certificate_expired", Outage, nodes("no new connection can be made, as a certificate has run out", func(n Node) bool { return n.CertificateSeconds <= 0 })},

	{"old_folder", Risk, oldFolders},
	{"records_unconfirmed", Risk, recordsUnconfirmed},
	{"site_down", Risk, sites("down or cut off", func(s Site) bool { return !s.Alive })},
	{"no_member_to_spare", Risk, noMemberToSpare},
	{"no_third_site", Risk, noThirdSite},
	{codeOutsideRegion, Risk, outsideRegion},
	{"store_down", Risk, storesDown},
	{"link_cut", Risk, linksCut},
	{"member_down", Risk, sites("short of a controller member: it is down or still starting, which takes answers from three other members", func(s Site) bool { return !s.MemberAlive })},
	{"member_unreached", Risk, membersUnreached},
	{"router_down", Risk, routersDown},
	{"runs_twice", Risk, nodes("two processes run under one name", func(n Node) bool { return n.Twice })},
	{"store_unreached", Risk, storesUnreached},
	{"reload_failed", Risk, reloadFailed},
	{"certificate_ending", Risk, nodes("a certificate or its CA runs out within an hour", expiresIn(0, restartMargin))},
	{"store_remote", Risk, stores("kept from cells, as its links fail or few members hear it", func(s Store) bool { return s.Alive && s.Remote })},
	{"store_leaving", Risk, stores("shutting down", func(s Store) bool { return s.Alive && s.Leaving })},
	{"store_full", Risk, stores("short of disk", func(s Store) bool { return s.Alive && s.Full })},
	{"failover_held", Risk, when(failoverHeld, "a hold keeps cells from failing over")},
	{"cells_unprotected", Risk, cells("lack a third copy that is ready", func(c Cell) bool { return !c.redundant() })},
	{"cells_on_two_sites", Risk, cells("have one standby in place of two, and so bear the loss of one site and not two", func(c Cell) bool { return c.OnTwoSites })},
	{"cells_away", Risk, cells("are not yet where they belong", func(c Cell) bool { return !c.Settled })},
	{"reconnecting", Risk, nodes("connections to stores are still being made after a return", func(n Node) bool { return n.Connecting })},
	{"unreported", Risk, unreported},

	{"backup_off", Notice, backupOff},
	{"backup_stale", Notice, backupStale},
	{"backup_damaged", Notice, backupDamaged},
	{"backup_incomplete", Notice, backupIncomplete},
	{"backup_unexpired", Notice, backupUnexpired},
	{"archive_keys_differ", Notice, archiveKeysDiffer},
	{"history_place_down", Notice, historyPlaceDown},
	{"history_damaged", Notice, historyDamaged},
	{"history_behind", Notice, historyBehind},
	{"history_filling", Notice, historyFilling},
	{"history_borrowed", Notice, historyBorrowed},
	{"force_unsigned", Notice, forcesUnsigned},
	{"upgrade_unfinalized", Notice, upgradeUnfinalized},
	{"clock_wrong", Notice, clocksWrong},
	{"config_old", Notice, configOld},
	{"machine_refused", Notice, machinesRefused},
	{"gateways_missing", Notice, gatewaysMissing},
	{"host_router_down", Notice, hostRoutersDown},
	{"certificate_expiring", Notice, nodes("a certificate or its CA runs out within three weeks", expiresIn(restartMargin, renewalMargin))},
	{"store_unused", Notice, stores("given no cells until `cellgate store add STORE` is run", func(s Store) bool { return s.Alive && s.Unused })},
	{"disks_short", Notice, disksShort},
	{"evacuated_in_use", Notice, sites("evacuated, but still in some pairs: a cell uses it after a fault, until another store has a copy", func(s Site) bool { return s.Evacuated && s.Homes+s.Standbys > 0 })},
	{"balance_stopped", Notice, when(func(s *Status) bool { return s.BalanceStopped }, "since `cellgate stop`, nothing moves for balance: `cellgate rebalance` ends that")},
	{"store_disk_fault", Notice, stores("on a disk that was damaged or unreadable within the hour", func(s Store) bool { return s.DiskFault })},
	{"store_slow", Notice, stores("kept from cells for being slow", func(s Store) bool { return s.Slow })},
}

var (
	noLeader    = when(func(s *Status) bool { return !s.FromLeader() }, "the controller has no leader: three members must reach each other, and one that has restarted counts only once three others have answered it")
	cellsClosed = cells("take no writes", func(c Cell) bool { return c.Closed })
)

func recordsLost(s *Status) string {
	if s.Lost == 0 {
		return ""
	}
	return fmt.Sprintf("the controller has lost the records of %d cells, which cannot fail over until `cellgate recover` is run", s.Lost)
}

func recordsUnconfirmed(s *Status) string {
	if !slices.ContainsFunc(s.Cells, func(c Cell) bool { return c.Unconfirmed }) {
		return ""
	}
	detail := "most members have restarted, and cells cannot fail over until their records are confirmed"
	if s.Unreported != nil {
		detail += "; no report from " + strings.Join(s.Unreported, ", ")
	}
	return detail
}

func forcesUnsigned(s *Status) string {
	var forced []string
	for _, c := range s.Cells {
		if c.Force != nil {
			forced = append(forced, fmt.Sprint("cell ", c.Cell))
		}
	}
	if forced == nil {
		return ""
	}
	return "a force may have lost writes of " + some(forced) + ": see `cellgate cell lost`, and then `cellgate cell sign-off CELL --reason TEXT`"
}

func disksShort(s *Status) string {
	var sites []string
	for _, site := range s.Sites {
		if site.Unabsorbed > 0 {
			sites = append(sites, fmt.Sprintf("%s (%d cells)", site.Name, site.Unabsorbed))
		}
	}
	if sites == nil {
		return ""
	}
	return "the other disks have no room for new third copies after the loss of site " + some(sites) + ": add stores or disk space"
}

func failoverHeld(s *Status) bool {
	return slices.ContainsFunc(s.Holds, func(h Hold) bool { return h.Failover })
}

func storesDown(s *Status) string {
	var down []string
	for _, store := range s.Stores {
		if !store.Alive && store.Mode != failover.ModeRetired {
			down = append(down, fmt.Sprintf("%s is %s", store.Name, store.Health))
		}
	}
	return some(down)
}

func linksCut(s *Status) string {
	var links []string
	for _, l := range s.Links {
		links = append(links, l.From+" to "+l.To)
	}
	if links == nil {
		return ""
	}
	return "nothing gets from " + some(links)
}

// redundant reports whether the cell has a sound pair and a spare to hand over
// to. A home cannot speak for its spare during a move, so a whole copy must do.
func (c Cell) redundant() bool {
	has := func(store string, verified bool) bool {
		return slices.ContainsFunc(c.Copies, func(held Copy) bool {
			return held.Store == store && held.Ready() && held.Last.Position > 0 && (held.Verified || !verified)
		})
	}
	return has(c.HomeStore, true) && has(c.StandbyStore, true) && (c.Protected || c.Moving && has(c.ThirdStore(), false))
}

// when finds a fault of the whole cluster.
func when(faulty func(*Status) bool, detail string) func(*Status) string {
	return func(s *Status) string {
		if faulty(s) {
			return detail
		}
		return ""
	}
}

// cells counts the cells that have a fault, and explains one: if it can, one that an operator can help.
func cells(fault string, faulty func(Cell) bool) func(*Status) string {
	return func(s *Status) string {
		n, shown := 0, Cell{}
		for _, c := range s.Cells {
			if !faulty(c) {
				continue
			}
			n++
			if n == 1 || shown.Remedy == "" && c.Remedy != "" {
				shown = c
			}
		}
		if n == 0 {
			return ""
		}
		detail := fmt.Sprintf("%d cells %s, such as cell %d", n, fault, shown.Cell)
		if !shown.Closed || !shown.State.Active() { // It would be called serving, and is not.
			detail += ", which is " + shown.State.String()
		}
		if shown.Reason != "" {
			detail += ": " + shown.Reason
		}
		return detail
	}
}

// stores names the stores that have a fault, other than retired ones.
func stores(fault string, faulty func(Store) bool) func(*Status) string {
	return func(s *Status) string {
		var names []string
		for _, store := range s.Stores {
			if store.Mode != failover.ModeRetired && faulty(store) {
				names = append(names, store.Name)
			}
		}
		return are("store", names, fault)
	}
}

// sites names the sites that have a fault.
func sites(fault string, faulty func(Site) bool) func(*Status) string {
	return func(s *Status) string {
		var names []string
		for _, site := range s.Sites {
			if faulty(site) {
				names = append(names, site.Name)
			}
		}
		return are("site", names, fault)
	}
}

func are(noun string, names []string, fault string) string {
	switch len(names) {
	case 0:
		return ""
	case 1:
		return fmt.Sprintf("%s %s is %s", noun, names[0], fault)
	}
	return fmt.Sprintf("%ss %s are %s", noun, some(names), fault)
}

// some lists the first few items, and counts the rest.
func some(items []string) string {
	const most = 5
	if len(items) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(items[:most], ", "), len(items)-most)
	}
	return strings.Join(items, ", ")
}
