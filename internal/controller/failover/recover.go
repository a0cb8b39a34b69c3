package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// recoverAfter is how long the stores' epochs must have stood still. Until
// then a record of the lost controller may be passing between them.
const recoverAfter = 3 * time.Second

// recoverRecords rebuilds lost records from the highest that the stores hold. A
// store makes a record durable before it acts on it, so a record that none of
// them knows has had no effect. Every cell is sealed, and reopens by the usual rules.
func (d *draft) recoverRecords() error {
	if err := d.needEveryStore(); err != nil {
		return err
	}
	for _, r := range d.records(d.state) {
		heard, latest := &d.cells[r.Cell], r
		if (d.mayBeOutdated(r) || d.behind(r)) && (d.now-heard.epochAt < recoverAfter || d.unhalted(r.Cell)) {
			return refuse(CodeNotNow, "the stores' records are still changing; try again in a few seconds")
		}
		if heard.record.Epoch >= r.Epoch || d.rivalled(d.state, r) {
			latest = heard.record
		}
		if latest.Epoch == 0 || latest.Epoch < heard.epoch || d.state.unconfirmed[r.Cell] && d.Unseen(d.state, r.Cell) != nil {
			return refuse(CodeNotNow, "no store has sent the latest record of cell %d yet; try again in a few seconds", r.Cell)
		}
		d.steps = append(d.steps, step{r.Cell, r.Epoch, []cell.Record{d.leap(latest)}, CauseRecovered, 0})
	}
	d.next.respread(d.topology)
	d.say("rebuild all records from the stores, sealing every cell in epoch %d", d.reservation().Epoch)
	d.warn("every cell pauses while it pairs again; holds, drains and evacuations were lost with the records")
	return nil
}

// needEveryStore refuses a recovery that is not needed, or that a store's records may be missing from.
func (d *draft) needEveryStore() error {
	awaited := d.awaitedStores()
	down := slices.DeleteFunc(slices.Clone(awaited), func(id cell.NodeID) bool { return d.store(id).up() })
	switch later := d.laterRevision(); {
	case d.Behind(d.state) == 0:
		return refuse(CodeNotNow, "nothing to recover: no store knows a later record than the controller")
	case later != nil:
		return refuse(CodeUnsafe, "the leader's cluster.yaml is older than that of %s, and may lack stores; "+copyConfiguration, d.names(later...))
	case len(down) > 0:
		return refuse(CodeUnsafe, "a store that is not up may hold later records; start or retire %s", d.names(down...))
	case awaited != nil:
		return refuse(CodeNotNow, "%s must first save the new epoch; try again in a few seconds", d.names(awaited...))
	case d.mayHideLeap(nil):
		return refuse(CodeUnsafe, "a recovery needs stores at two sites")
	}
	return d.needRollout()
}
