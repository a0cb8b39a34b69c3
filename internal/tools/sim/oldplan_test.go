package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// oldPlan is a plan on two old disks that has its marker, and cannot end before heal. The spare is down, and no member knows better.
type oldPlan struct {
	*world
	h                    *history
	home, standby, spare *storeHost
	// rightDisk is the one that the plan's standby ought to have.
	rightDisk *memdisk.Disk
	heal      func()
}

// beginOldPlan cuts all power after some deposits. With no pause before that, the others may not know them to be committed.
func (w *world) beginOldPlan(deposits int, pause time.Duration) oldPlan {
	h := w.settleCalm(1)
	a, b, spare := w.store(h.latest.Home.Store), w.store(h.latest.Standby.Store), w.store(h.latest.Spare)
	oldA, oldB := a.disk.Image(), b.disk.Image()
	w.depositMany(deposits)
	w.await("the spare", func() bool { return spare.disk.Image().Copy(h.id).Span.Last() == a.disk.Copy(h.id).Span.Last() })
	w.runFor(pause)
	if pause > 0 {
		spare.copies[h.id].Flush() // A crash keeps its state only by chance.
	}
	w.stopAll(w.nodes)
	w.runFor(time.Second) // The last beats must reach no new member.
	right := map[*storeHost]*memdisk.Disk{a: a.disk, b: b.disk}
	a.disk, b.disk = oldA, oldB
	heal := w.cut([]*node{a.node}, w.inRole(cell.RoleStore), bothWays)
	healB := w.cut([]*node{b.node}, w.inRole(cell.RoleStore), bothWays)
	for _, n := range except(w.nodes, spare.node) {
		n.start()
	}
	w.giveWordWhenAsked()
	w.await("a marker", func() bool {
		r := h.latest
		return r.State == cell.CatchingUp && w.store(r.Plan.Home.Store).disk.Image().Copy(h.id).Span.Last().Epoch == r.Epoch
	})
	if h.latest.Plan.Home.Store == b.ID {
		a, b = b, a
	}
	return oldPlan{w, h, a, b, spare, right[b], func() { heal(); healB() }}
}

// fail gives the plan up, and leaves its marker.
func (p oldPlan) fail() {
	p.home.stop()
	p.standby.stop()
	p.await("the plan's end", func() bool { return p.h.latest.State == cell.Isolated })
}

func (p oldPlan) restartMembers() {
	_, restart := p.stopAll(p.inRole(cell.RoleController))
	p.runFor(time.Second)
	restart()
}

// finish lets the cell reopen, by a force if it stays closed. The run's checks fail if that loses a write.
func (p oldPlan) finish(t *testing.T) {
	p.heal()
	p.runFor(20 * time.Second)
	if p.h.latest.Stuck {
		if why := p.leader().cellStatus(p.h.id).Wait; why == nil || why.Reason != wait.BelowFloor {
			t.Errorf("status says %+v", why)
		}
		p.ask(func(*failover.State) failover.Request {
			return failover.Request{Op: failover.OpForce, Cell: &p.h.id, ConfirmStopped: true}
		})
	}
	p.reopen(p.gateways)
}

func TestAPlanOnTwoOldDisksHidesNoWrite(t *testing.T) {
	for name, next := range map[string]func(oldPlan){
		"the spare is heard in the plan": func(p oldPlan) {
			p.spare.start()
			p.runFor(500 * time.Millisecond)
		},
		"the spare returns after it has failed": func(p oldPlan) {
			p.fail()
			p.spare.start()
			p.home.start()
			p.standby.start()
		},
		"and after the members have restarted": func(p oldPlan) {
			p.fail()
			p.restartMembers()
			p.spare.start()
			p.home.start()
			p.standby.start()
		},
		"one of the pair gets its right disk": func(p oldPlan) {
			p.fail()
			p.standby.disk = p.rightDisk
			p.home.start()
			p.standby.start()
		},
	} {
		for _, deposits := range []int{1, 10} {
			for _, pause := range []time.Duration{0, 5 * time.Second} {
				t.Run(fmt.Sprintf("%s/%d deposits/%v", name, deposits, pause), func(t *testing.T) {
					result := run(1, Trace{}, func(w *world) {
						p := w.beginOldPlan(deposits, pause)
						last := p.spare.disk.Copy(p.h.id).Span.Last()
						next(p)
						p.finish(t)
						if !p.h.isChosen(p.h.entries[last]) {
							t.Errorf("entry %v is lost", last)
						}
					})
					if result.Violation != nil {
						t.Error(result.Violation)
					}
				})
			}
		}
	}
}

// The checks of lost.go fail the run if the spare does not set its deposits aside.
func TestAPlanOnTwoOldDisksHidesNoWriteThatAForceLoses(t *testing.T) {
	for _, deposits := range []int{1, 10} {
		result := run(1, Trace{}, func(w *world) {
			p := w.beginOldPlan(deposits, 5*time.Second)
			last := p.spare.disk.Copy(p.h.id).Span.Last()
			p.fail()
			p.spare.start()
			p.home.start()
			p.standby.start()
			p.heal()
			p.await("a stuck cell", func() bool { return p.h.latest.Stuck })
			p.runFor(3 * time.Second)
			p.spare.stop()
			p.runFor(3 * time.Second)
			p.books.lossy = true
			p.ask(func(*failover.State) failover.Request {
				return failover.Request{Op: failover.OpRetire, Store: p.spare.Name, ConfirmStopped: true}
			})
			p.runFor(time.Second) // With no other cell, a force would otherwise wait to hear of any restore.
			p.ask(func(*failover.State) failover.Request {
				return failover.Request{Op: failover.OpForce, Cell: &p.h.id, Store: p.home.Name, ConfirmStopped: true}
			})
			p.reopen(p.gateways)
			p.spare.start()
			p.runFor(3 * time.Second)
			heard := slices.ContainsFunc(p.h.logs, func(log cell.Span) bool { return log.Contains(last) })
			if f := p.h.latest.LastForce(); !heard || !f.GivesUp(last) {
				t.Errorf("the force %+v hides the spare's %v", f, last)
			}
		})
		if result.Violation != nil {
			t.Error(result.Violation)
		}
	}
}
