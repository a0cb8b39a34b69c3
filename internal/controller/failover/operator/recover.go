package operator

import (
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// recoverRecords rebuilds lost records from the highest that the stores hold. A
// store makes a record durable before it acts on it, so a record that none of
// them knows has had no effect. Every cell is sealed, and reopens by the usual rules.
func (d *draft) recoverRecords() error {
	if d.leap.Unproven() && !d.leap.AwaitsRecovery() {
		return d.confirmOnWord()
	}
	if err := d.needEveryStore(); err != nil {
		return err
	}
	vanished := 0
	for _, r := range d.Records {
		heard, latest := d.News(r.Cell), r
		if (d.leap.MayBeOutdated(r) || d.Behind(r)) && (d.Now-heard.EpochAt < rules.RecoverAfter || d.leap.Unhalted(r.Cell)) {
			return refuse(CodeNotNow, "the stores' records are still changing; try again in a few seconds")
		}
		if heard.Record.Epoch >= r.Epoch || d.Rivalled(r) {
			latest = heard.Record
		}
		if latest.Epoch == 0 || d.heldAbove(latest) || d.State.Unconfirmed(r.Cell) && d.Unseen(r.Cell) != nil {
			return refuse(CodeNotNow, "no store has sent the latest record of cell %d yet; try again in a few seconds", r.Cell)
		}
		if latest.Epoch < heard.Epoch {
			vanished++
		}
		d.steps = append(d.steps, meta.NewStep(r, meta.Reason{Cause: meta.CauseRecovered}, d.leap.Seal(latest)))
	}
	if d.leap.AwaitsGateways() {
		return refuse(CodeNotNow, "gateways may have yet to report their epochs; try again in a few seconds")
	}
	d.next.Respread(d.Topology)
	d.say("rebuild all records from the stores, sealing every cell in epoch %d", d.leap.Reservation().Epoch)
	d.warn("every cell pauses while it pairs again; holds, drains, evacuations and the backup's setting were lost with the records")
	if blank := d.leap.Forgetful(); blank != nil {
		d.mayLose("%s are on empty or damaged disks: a cell that had moved to two of them goes back to an earlier copy, and loses its writes since", d.Names(blank...))
	}
	if d.leap.GatewaysKnowMore() {
		d.mayLose("gateways know later epochs than any member or store: if stores at two sites are on old folders, cells lose their writes since")
	}
	if d.leap.ArchiveKnowsMore() {
		d.mayLose("the backup has writes that no store has: the cells go on without them, and only a restore of a cut from before now brings them back")
	}
	if d.leap.ForgotArchive() {
		d.mayLose("stores at two sites have restarted, and the members know of no backup to hold them to: if they are on old folders, cells lose their writes since")
	}
	d.warnOfUnproven()
	if vanished > 0 {
		d.mayLose("%d cells had a later record on a store that has since lost its disk, or been retired", vanished)
	}
	return nil
}

// confirmOnWord has those cells leap that wait only for what is unproven. It keeps the records and the settings.
func (d *draft) confirmOnWord() error {
	var left []cell.Record
	for _, r := range d.Records {
		switch {
		case !d.State.Unconfirmed(r.Cell):
		case d.leap.MayConfirmOnWord(r):
			d.steps = append(d.steps, meta.NewStep(r, meta.Reason{Cause: meta.CauseRecovered}, d.leap.SealOnArchived(r)))
		default:
			left = append(left, r)
		}
	}
	if d.steps == nil {
		return d.refuseWord(left[0])
	}
	d.say("take the members' records for the latest, sealing %d cells in epoch %d", len(d.steps), d.leap.Reservation().Epoch)
	d.warnOfUnproven()
	if left != nil {
		d.warn("%d cells go on waiting, such as cell %d; `cellgate status` says why", len(left), left[0].Cell)
	}
	return nil
}

func (d *draft) refuseWord(r cell.Record) error {
	if h := d.Hold(r); h != nil && h.Failover || d.leap.MayHideRecord(r, d.leap.MissingFor(r.Cell)) {
		w := d.explain(r)
		return refuse(CodeNotNow, "%s; %s", w.Detail, w.Remedy)
	}
	return refuse(CodeNotNow, "stores and gateways may have yet to report; try again in a few seconds")
}

func (d *draft) warnOfUnproven() {
	if restarted := d.leap.RestartedBesideSilent(); restarted != nil {
		d.mayLose("there is no word from %s, and %s restarted: if the members are on old folders, and a store that restarted is too or had been retired, cells lose their writes since",
			d.Names(d.leap.Silent()...), d.Names(restarted...))
	}
	if d.leap.AwaitsArchive() {
		d.mayLose("the backup has not been read: if stores at two sites are on old folders, cells lose their writes since")
	}
	if d.leap.LacksArchive() {
		d.mayLose("no backup was running with a cut: if stores at two sites are on old folders, cells lose their writes since")
	}
}

func (d *draft) mayLose(format string, args ...any) {
	d.warn(format, args...)
	d.losses = append(d.losses, d.warnings[len(d.warnings)-1])
}

// CheckConsent refuses a recovery that may lose writes, unless its request accepts that.
func (c Change) CheckConsent(req Request) error {
	if c.Losses == nil || req.AcceptLoss {
		return nil
	}
	return refuse(CodeUnsafe, "this may lose acknowledged writes: %s. To go on, give --accept-loss", strings.Join(c.Losses, "; "))
}

// heldAbove reports whether a store that is not excused has a later record than this. That one once had is no reason to wait:
// it may have been the only one, and have lost its disk. A pair commits nothing until both have its promotion [promotion-on-both].
func (d *draft) heldAbove(r cell.Record) bool {
	return slices.ContainsFunc(d.Stores, func(s *facts.Store) bool { return s.Report(r.Cell).Epoch > r.Epoch && !d.State.Excused(s.ID) })
}

// needEveryStore refuses a recovery that is not needed, or that a store's records may be missing from.
func (d *draft) needEveryStore() error {
	awaited, down := d.leap.AwaitedStores(), d.leap.AwaitedAndDown()
	switch {
	case !d.leap.AwaitsRecovery():
		return refuse(CodeNotNow, "nothing to recover: no store knows a later record than the controller")
	case d.MayLackStores():
		return refuse(CodeUnsafe, "the leader's configuration is older than that of %s, or from another copy of the folder, and may lack stores; "+wait.CopyConfiguration, d.NewerFileAt())
	case len(down) > 0:
		return refuse(CodeUnsafe, "a store that is not up may hold later records; start or retire %s", d.Names(down...))
	case awaited != nil:
		return refuse(CodeNotNow, "%s must first save the new epoch; try again in a few seconds", d.Names(awaited...))
	case d.leap.MayHideLeap(nil):
		return refuse(CodeUnsafe, "a recovery needs stores at two sites")
	}
	return d.needRollout()
}
