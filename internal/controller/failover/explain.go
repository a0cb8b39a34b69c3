package failover

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/operator"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func (d *round) explain(r cell.Record) wait.Wait {
	switch {
	case d.Behind(r) && d.leap.MayTrail:
		return wait.For(wait.MemberBehind, fmt.Sprintf("a store knows epoch %d, and this member only %d so far", d.News(r.Cell).Epoch, r.Epoch), "")
	case d.Behind(r):
		return wait.For(wait.RecordsLost, fmt.Sprintf("a store knows epoch %d, and this member only %d", d.News(r.Cell).Epoch, r.Epoch),
			"if this lasts, the controller has lost its disks: "+d.recoverAdvice())
	case d.Rivalled(r):
		return wait.For(wait.RecordsLost, fmt.Sprintf("a store holds a record of epoch %d that this member lacks", d.Held(r.Cell).Epoch),
			"the members are on backups: "+d.recoverAdvice())
	case d.State.Unconfirmed(r.Cell):
		return d.explainUnconfirmed(r)
	case d.Unlisted(&r):
		return d.explainUnlisted()
	case r.Epoch == 0:
		return d.explainGathering()
	case r.State == cell.Isolated:
		return d.explainIsolated(r)
	case !r.State.Active():
		return wait.For(wait.Switching, fmt.Sprintf("%s are copying the log of %s",
			d.Names(cell.StoresOf(r.Plan.Members())...), d.Names(r.Plan.Source.Store)), "")
	case r.State == cell.Open:
		return wait.For(wait.StandbyCopying, "taking writes; serving once "+d.Names(d.health.Filling(r).Store)+" has a complete copy", "")
	}
	return d.placement.ExplainServing(r)
}

// blameUnfitHomes adds to a switch why it keeps coming round, if homes have stood down again and again.
func (d *round) blameUnfitHomes(r cell.Record, w wait.Wait) wait.Wait {
	if w.Reason != wait.Switching {
		return w
	}
	var unfit []cell.NodeID
	for _, s := range d.Stores {
		if d.health.UnfitHome(r.Cell, s) {
			unfit = append(unfit, s.ID)
		}
	}
	if unfit != nil {
		w.Detail += "; as home, " + d.Names(unfit...) + " stood down more than once"
		w.Remedy = "the application may be unable to open the cell: `standing down` in the log of " + d.Names(unfit[0]) + " gives the cause"
	}
	return w
}

// recoverAdvice gives the step that a recovery would be refused without, or else the command.
func (d *round) recoverAdvice() string {
	const then = ", and then recover"
	if d.MayLackStores() {
		return wait.CopyConfiguration + then
	}
	if down := d.leap.AwaitedAndDown(); len(down) > 0 {
		return "start " + d.Names(down...) + ", or run `cellgate store retire NAME --confirm-stopped` for each that is gone for good" + then
	}
	if !rules.RolledOut(d.Moment) {
		return wait.RollOut + then
	}
	if blank := d.leap.Forgetful(); blank != nil {
		return "restart " + d.Names(blank...) + " on their true folders. If those are lost, or the stores are new, `cellgate recover --accept-loss` goes on without any writes that only they had"
	}
	if d.leap.GatewaysKnowMore() || d.leap.ArchiveKnowsMore() {
		return "restart any stores that are on old folders on their latest. If there are none later, `cellgate recover --accept-loss` goes on without any writes since"
	}
	return "run `cellgate recover`"
}

func (d *round) memberNames(r cell.Record) string { return d.Names(cell.StoresOf(r.Members())...) }

func (d *round) explainIsolated(r cell.Record) wait.Wait {
	force := d.forceAdvice(r)
	var down []cell.NodeID
	for _, id := range cell.StoresOf(r.Members()) {
		if !d.Store(id).Up() {
			down = append(down, id)
		}
	}
	var sourceUp, homeFound bool
	for _, w := range rules.LogSources(d.Moment, r) {
		if d.Store(w.Store).Up() {
			sourceUp, homeFound = true, homeFound || d.placement.HasNextHome(r, w)
		}
	}
	found := d.placement.Choose(r).Found
	switch {
	case r.Forcing() && !found:
		return wait.For(wait.Forced, fmt.Sprintf("the force in epoch %d has failed, and nothing is lost by it yet", r.Forced),
			fmt.Sprintf("bring back %s, and run `cellgate stop --cell %d` if both have restarted%s", d.memberNames(r), r.Cell, force))
	case len(down) == 1 && rules.Undecided(d.Moment, r):
		return d.explainAbsentDisputant(r, down[0])
	case len(down) == 3:
		return wait.For(wait.PairDown, "only "+d.Names(down...)+" hold every acknowledged write, and none is up",
			"bring back "+d.Names(down...)+": one is enough only if it has not restarted"+force)
	case len(down) == 2 && !r.HasSecond():
		return wait.For(wait.PairDown, "only "+d.Names(down...)+" hold every acknowledged write, and neither is up",
			"bring back both "+d.Names(down...)+": one is enough only if it has not restarted"+force)
	case !sourceUp && len(down) == 1:
		return wait.For(wait.Unverified, d.Names(down...)+" is not up, and its partner has restarted since they paired, so its disk may lack writes",
			"bring back "+d.Names(down...)+force)
	case !sourceUp && len(down) == 2:
		return wait.For(wait.Unverified, d.Names(down...)+" are not up, and their partner has restarted since they paired, so its disk may lack writes",
			"bring back "+d.Names(down...)+force)
	case !sourceUp && d.PairSealed(r):
		return d.explainSealedPair(r)
	case sourceUp && !homeFound && slices.ContainsFunc(r.Members(), func(p cell.Proc) bool { return d.health.Status(d.Now, p.Store).DiskFault }):
		return wait.For(wait.NoCompleteCopy, "no copy that is up is both whole and readable, and the pair's disks have had faults; the data is kept",
			"check the disks of "+d.memberNames(r)+", or bring back a store that held the cell; it reopens once one copy can be read")
	case sourceUp && !homeFound && d.Store(r.Home.Store).Report(r.Cell).Unsound:
		return wait.For(wait.NoCompleteCopy, "the copy on "+d.Names(r.Home.Store)+" has failed a check, and no other that is up is both whole and sound; all are kept",
			"bring back a store that held the cell; failing that, see no_complete_copy in the runbook")
	case sourceUp && !homeFound:
		remedy := "bring back a store that held the cell, such as " + d.Names(r.Home.Store) + force
		if ends := d.placement.Bridge(r); ends != nil {
			remedy = "check that " + d.Names(ends...) + " run the members' release and have room, as one's log can then fill the other's gap; or " + remedy
		}
		return wait.For(wait.NoCompleteCopy, "the surviving copy has only the end of the log, and no complete copy that is up reaches it", remedy)
	case sourceUp && !found:
		return d.explainNoSecondSite(r.Cell)
	}
	return wait.For(wait.Switching, "waiting for "+d.memberNames(r)+" to seal", "")
}

func (d *round) explainNoSecondSite(id cell.ID) wait.Wait {
	if d.placement.RegionInDoubt(id) {
		return d.placement.ExplainRegionInDoubt()
	}
	for _, s := range d.Stores {
		if s.Up() && d.placement.InRegion(id, s) && !d.placement.Usable(s) {
			if d.State.Mode(s.ID) != ModeRetired {
				return d.explainNewStore(s)
			}
			return wait.For(wait.NoSecondSite, "no store at a second site is up and in use; "+s.Name+" is up, but retired",
				"bring up a store at another site, or run `cellgate store add "+s.Name+"`")
		}
	}
	if d.Topology.Locality(id).Sites != 0 {
		return wait.For(wait.NoSecondSite, "no store is up at a second site of "+d.placement.DescribeRegion(id)+", and no copy may be placed elsewhere",
			"bring up a store at another of those sites, or give the region another with `cellgate apply SITES.yaml`")
	}
	return wait.For(wait.NoSecondSite, "no store at a second site is up", "bring up a store at another site")
}

// explainNewStore says what rules.RolledOut lacks.
func (d *round) explainNewStore(s *facts.Store) wait.Wait {
	detail := "no store at a second site is up and in use; " + s.Name + " is new, and waits "
	down := rules.RolloutAwaits(d.Moment)
	if down == nil {
		return wait.For(wait.NoSecondSite, detail+"for the cluster.yaml that lists it to reach the others", wait.RollOut)
	}
	return wait.For(wait.NoSecondSite, detail+"while "+d.Names(down...)+" could come back without knowing of it", wait.StartOrRetire)
}

// explainSealedPair says why two restarted members that have both reported give no log source.
func (d *round) explainSealedPair(r cell.Record) wait.Wait {
	pair, log := d.memberNames(r), d.Store(r.Home.Store).Report(r.Cell)
	for _, p := range r.Standbys() {
		if other := d.Store(p.Store).Report(r.Cell); rules.Outranks(d.Moment, r, other, log) {
			log = other
		}
	}
	last, floor, later := rules.OwnEnd(d.Moment, r, log), rules.Floor(d.Moment, r), rules.LaterCopy(d.Moment, r, log)
	var detail string
	switch {
	case last.Less(r.Marker):
		detail = fmt.Sprintf("%s have both lost data: neither log reaches entry %v", pair, r.Marker)
	case last.Position < floor:
		detail = fmt.Sprintf("%s have both lost data: position %d was committed, and their logs end at entry %v", pair, floor, last)
	default:
		return wait.For(wait.Switching, "waiting for "+later.Name+" to seal, as its log is later than those of "+pair, "")
	}
	if end := rules.OwnEnd(d.Moment, r, later.Report(r.Cell)); !end.Less(r.Marker) && end.Position >= floor {
		detail += "; " + later.Name + " has every entry that is known to be committed, though the pair may have had more"
	}
	return wait.For(wait.BelowFloor, detail, "restart either on its latest data folder"+d.forceAdvice(r))
}

// forceAdvice ends a remedy with the dry run of a force, if there is one that would be
// accepted. It tries the command's own checks, so that the two cannot disagree.
func (d *round) forceAdvice(r cell.Record) string {
	const advice = ". If that cannot be done, `cellgate cell force %d --dry-run%s` shows what going on without would lose"
	switch {
	case operator.MayForce(d.cluster(), r.Cell, false):
		return fmt.Sprintf(advice, r.Cell, "")
	case operator.MayForce(d.cluster(), r.Cell, true):
		return fmt.Sprintf(advice, r.Cell, " --confirm-stopped") + "; a real force needs both of the processes that were paired stopped, and not only out of reach"
	}
	if revival := operator.Revival(d.cluster(), r.Cell); revival != "" {
		return ". If that cannot be done, a force may be needed. " + revival
	}
	return ""
}

func (d *round) explainUnconfirmed(r cell.Record) wait.Wait {
	const cause = "most members have restarted, so the cell cannot move until "
	if d.MayLackStores() {
		return wait.For(wait.Unconfirmed, cause+"the leader has a cluster.yaml as new as that of "+d.NewerFileAt(), wait.CopyConfiguration)
	}
	if missing := d.leap.MissingFor(r.Cell); d.leap.MayHideRecord(r, missing) {
		if missing != nil && !slices.ContainsFunc(missing, func(id cell.NodeID) bool { return !d.Store(id).Up() }) {
			return wait.For(wait.Unconfirmed, cause+"more stores have saved its next epoch; these are up, and have not: "+d.Names(missing...),
				"if this lasts, check their logs and disks, and that they run the members' release")
		}
		detail := "more stores have reported their records; missing: " + d.Names(missing...)
		if blank := d.leap.BlankBeside(missing); blank != nil {
			detail += "; on disks that are new or damaged, and so may have forgotten: " + d.Names(blank...)
		}
		return wait.For(wait.Unconfirmed, cause+detail,
			"start them, or run `cellgate store retire NAME --confirm-stopped` for each that is gone for good, even if it was retired before")
	}
	if d.leap.ArchiveKnowsMore() {
		return wait.For(wait.Unconfirmed, cause+"its stores are known to be on their latest folders; the backup has writes that no store has", d.recoverAdvice())
	}
	if blank := d.leap.Forgetful(); blank != nil {
		return wait.For(wait.Unconfirmed, cause+"its record is known to be the latest; "+d.Names(blank...)+" are on empty or damaged disks, and may have forgotten a later one",
			d.recoverAdvice())
	}
	if d.leap.GatewaysKnowMore() {
		return wait.For(wait.Unconfirmed, cause+"its record is known to be the latest; gateways know later epochs than any member or store",
			d.recoverAdvice())
	}
	if h := d.Hold(r); h != nil && h.Failover {
		return d.placement.ExplainHold(h)
	}
	if d.leap.Unproven() {
		w := d.explainUnproven()
		w.Detail = cause + w.Detail
		return w
	}
	return wait.For(wait.Unconfirmed, cause+"its record is confirmed, which takes a few seconds", "")
}

// explainUnproven says whose word the members lack, and how to go on without it.
func (d *round) explainUnproven() wait.Wait {
	const otherwise = ". If that cannot be done, and no node was put back on an old folder, run `cellgate recover --accept-loss`"
	var detail, remedy string
	if restarted := d.leap.RestartedBesideSilent(); restarted != nil {
		silent := d.Names(d.leap.Silent()...)
		detail = "there is word from " + silent + "; " + d.Names(restarted...) + " restarted too, and cannot show that nothing later happened"
		remedy = "start " + silent + otherwise
	} else if d.leap.LacksArchive() {
		detail = "the stores, which restarted too, are known to be on their latest folders; no backup was running with a cut that could show it"
		remedy = "if no node was put back on an old folder, run `cellgate recover --accept-loss`, which then loses nothing"
	} else {
		detail = "the backup has shown that the stores, which restarted too, are on their latest folders; "
		detail += d.State.Backup().URL + " has not been read: " + cmp.Or(d.ArchiveFault(), "it has yet to answer")
		remedy = "let the members reach the backup" + otherwise
	}
	if d.leap.AwaitsRecovery() {
		remedy = d.recoverAdvice()
	}
	return wait.For(wait.Unconfirmed, detail, remedy)
}

func (d *round) explainUnlisted() wait.Wait {
	return wait.For(wait.OldConfig, "the cell is on a store that this member's cluster.yaml lacks, so it can neither judge nor move it", wait.CopyConfiguration)
}

func (d *round) explainStopped(r cell.Record, h *msg.HomeReport) *wait.Wait {
	if h == nil {
		return new(wait.For(
			wait.NotCommitting,
			fmt.Sprintf("%s has not taken up epoch %d", d.Names(r.Home.Store), r.Epoch),
			"if this lasts, no sound store can take over: check its disk, and the links that lead to it",
		))
	}
	if h.DiskFull {
		return new(wait.For(
			wait.NotCommitting,
			fmt.Sprintf("the disk of %s or %s is full or too slow, so the cell serves only reads", d.Names(r.Home.Store), d.Names(cell.StoresOf(r.Standbys())...)),
			"if this lasts, no store has room to take over: get larger or quicker disks, or add stores",
		))
	}
	if health.PairDelay(h) < stoppedAfter {
		return new(wait.For(
			wait.NotCommitting,
			fmt.Sprintf("%s has refused every write for %v, with too much that it or %s has yet to apply", d.Names(r.Home.Store), h.Refusing.Round(time.Second), d.Names(d.SlowerStandby(r))),
			"check both stores' disks and processors; if this lasts, restart the home, so that the cell moves",
		))
	}
	return new(wait.For(
		wait.NotCommitting,
		fmt.Sprintf("%s has waited %v for %s", d.Names(r.Home.Store), health.PairDelay(h).Round(time.Second), d.Names(d.SlowerStandby(r))),
		"if this lasts, no sound store can take over: check both stores' disks, and the link between them for lost large packets or saturation",
	))
}
