package drill

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

var controllerDrills = []Drill{
	{
		Name: "leader-killed-midway", Set: CI, Summary: "the controller's leader is killed before a failover, and after each of its moves",
		script: leaderLostMidway((*run).kill),
	},
	{
		Name: "leader-frozen-midway", Set: CI, Summary: "the same, with the leader frozen and later woken",
		script: leaderLostMidway((*run).freeze),
	},
	{
		Name: "old-leader-wakes", Set: CI, Summary: "a leader that froze in one failover wakes two failovers later, and undoes nothing",
		script: func(r *run) {
			leader := r.leader()
			r.until(cell.CatchingUp, func() { r.kill(store("a")) })
			r.freeze(leader.Name)
			for _, restart := range [][2]string{{"a", "b"}, {"b", "c"}} {
				r.resumes()
				r.start(store(restart[0]))
				r.whole()
				r.kill(store(restart[1]))
			}
			r.whole()
			r.wake(leader.Name)
			r.calm(5 * time.Second)
		},
	},
	{
		Name: "no-controller", Set: Quick, Summary: "with all five members killed every cell keeps serving, and a gateway can start",
		script: func(r *run) {
			members := r.named(cell.RoleController)
			r.unnoticed(func() {
				r.kill(members...)
				r.resumes()
				r.sleep(4 * time.Second)
				r.resumes()
			})
			r.kill(gateway("b"))
			r.start(gateway("b"))
			r.resumes()
		},
	},
	{
		Name: "no-controller-midway", Set: CI, Summary: "all five members are killed during a failback: only the cells in mid-move wait, and only for a quorum",
		script: func(r *run) {
			r.cut("c")
			r.resumes()
			r.heal()
			r.awaitStatus(patience, "a cell to move back", func(s *admin.Status) error {
				if !slices.ContainsFunc(s.Cells, func(c admin.Cell) bool { return c.Moving && c.State == cell.CatchingUp }) {
					return errors.New("none is between pairs")
				}
				return nil
			})
			members := r.named(cell.RoleController)
			r.kill(members...)
			r.writeEverywhere(func(left []*canary) bool {
				closed := map[cell.ID]bool{}
				for _, c := range left {
					closed[c.cell] = true
				}
				return len(closed) <= failover.MaxSwitches
			})
			r.cellsWaited = true
			r.start(members...)
			r.resumes()
		},
	},
	{
		Name: "no-quorum", Set: CI, Summary: "a site is lost while the controller has no quorum, and fails over when that returns",
		script: func(r *run) {
			r.freeze(member("a"), member("b"))
			r.cut("c")
			r.refusedAt("c")
			r.wake(member("a"))
			r.resumes()
		},
	},
	{
		Name: "member-disks", Set: CI, Summary: "the leader returns with an old, an empty and a damaged disk, each in the middle of a failover",
		script: func(r *run) {
			for _, name := range r.named(cell.RoleController) {
				r.kill(name)
				r.backUp(name)
				r.start(name)
				r.whole()
			}
			for _, spoil := range []func(string){r.rollBack, r.wipe, func(name string) { r.damage(name, "raft.log") }} {
				leader := r.leader()
				r.until(cell.CatchingUp, func() { r.cut(r.busiest(leader.Site)) })
				r.kill(leader.Name)
				spoil(leader.Name)
				r.start(leader.Name)
				r.resumes()
				r.heal()
				r.whole()
			}
		},
	},
	{
		Name: "leader-disk-stalls", Set: CI, Summary: "the leader's disk stalls while it still answers, and then a site is lost",
		script: func(r *run) {
			leader := r.leader()
			site := r.busiest(leader.Site)
			r.stallDisk(leader.Name)
			r.cut(site)
			r.resumes()
		},
	},
}

func leaderLostMidway(lose func(*run, ...string)) func(*run) {
	return func(r *run) {
		// Two records share a Raft entry, so these are all the places between entries.
		for _, state := range []cell.State{cell.CatchingUp, cell.Open, cell.Serving} {
			leader := r.leader()
			site := r.busiest(leader.Site)
			r.until(state, func() { r.cut(site) })
			lose(r, leader.Name)
			r.resumes()
			r.repair()
			r.whole()
		}
		leader := r.leader()
		r.cut(r.busiest(leader.Site))
		r.sleepUpTo(300 * time.Millisecond)
		lose(r, leader.Name)
		r.resumes()
	}
}

var overrideDrills = []Drill{
	{
		Name: "force", Set: CI, Summary: "an operator forces stuck cells onto a restarted member, whose disk turns out to be whole",
		script: func(r *run) {
			r.refused(failover.CodeNotNow, failover.Request{Op: failover.OpForce, Cell: new(cell.ID(0))})
			r.kill(store("a"), store("b"))
			stuck := r.waits(failover.WaitPairDown, "a", "b")
			r.refused(failover.CodeUnsafe, failover.Request{Op: failover.OpForce, Cell: &stuck[0].Cell})
			r.start(store("b"))
			for _, c := range r.waits(failover.WaitUnverified, "a", "b") {
				r.begin(failover.Request{Op: failover.OpForce, Cell: &c.Cell, Store: store("b"), IfEpoch: c.Epoch})
			}
			r.resumes()
		},
	},
	{
		Name: "force-with-loss", Set: CI, Summary: "stuck cells are forced onto spares that are seconds behind: writes are lost, but no cell has two homes and transfers go on",
		only: []check.Promise{check.OneWriter, check.Fenced, check.WellFormed},
		script: func(r *run) {
			r.freeze(store("c"))
			r.whole()
			r.kill(store("a"), store("b"))
			r.wake(store("c"))
			stuck := r.waits(failover.WaitPairDown, "a", "b")
			for _, c := range stuck {
				r.begin(failover.Request{Op: failover.OpForce, Cell: &c.Cell, ConfirmStopped: true})
			}
			r.resumes()
			r.repair()
			r.whole()
			r.transfersArrive(stuck)
		},
	},
	{
		Name: "recover", Set: CI, Summary: "every controller disk is lost, and `recover` rebuilds the records from the stores",
		script: controllerLoses((*run).wipe),
	},
	{
		Name: "recover-from-backup", Set: CI, Summary: "the whole controller is restored from an old backup, and reuses no epoch",
		script: controllerLoses((*run).rollBack),
	},
	{
		Name: "old-controller", Set: CI, Summary: "all five members return on backups before the stores that saw the last failover, and move nothing",
		shape: lab.Options{Stores: 3}, script: func(r *run) {
			members := r.named(cell.RoleController)
			r.backUpRunning(members)
			r.cut("e")
			r.whole()
			r.restoreAfterFailover(members)
		},
	},
	{
		Name: "four-old-members", Set: CI, Summary: "four members return on backups: the fifth does not vouch for them if it is behind, and gives way if it is ahead",
		script: fourOldMembers,
	},
}

func fourOldMembers(r *run) {
	members := r.named(cell.RoleController)
	four, fifth := members[:4], members[4]
	r.cut("e")
	r.whole()
	// What is sent on a connection that outlasts the cut arrives when it heals.
	r.sleep(connectionsEnd)
	r.operate(failover.Request{Op: failover.OpHold, Reason: "unknown to the fifth", For: time.Second})
	r.operate(failover.Request{Op: failover.OpRelease})
	r.backUpRunning(four)
	r.restoreAfterFailover(four)
	r.forkLog(four, fifth)
}

// forkLog has four members go on from backups that lack an entry of the fifth's, which must then exit.
func (r *run) forkLog(four []string, fifth string) {
	// No move may be lost this time, or its cell would wait for a recovery.
	r.operate(failover.Request{Op: failover.OpHold, Reason: "keep still", For: time.Hour})
	before := r.awaitStatus(check.Bound, "every move to end", eachCell(func(c admin.Cell) bool { return c.State == cell.Serving }))
	r.backUpRunning(four)
	r.operate(failover.Request{Op: failover.OpHold, Cell: new(cell.ID), Reason: "to be lost", For: time.Hour})
	r.await(check.Bound, fifth+" to apply the hold", func() error {
		var s admin.Status
		err := r.ask(r.node(fifth), "/v1/status", &s)
		if err == nil && len(s.Holds) < 2 {
			err = errors.New("it has not")
		}
		return err
	})
	r.kill(four...)
	r.cut("e")
	for _, name := range four {
		r.rollBack(name)
	}
	r.start(four...)
	r.awaitStatus(check.Bound, "the four to doubt the records, and so fork the log", func(s *admin.Status) error {
		if !s.Cells[0].Unconfirmed && s.Cells[0].Epoch < before.Cells[0].Epoch+1<<20 {
			return errors.New("they have not")
		}
		return nil
	})
	r.resumes()
	r.node(fifth).mend = func() { r.exits(fifth) }
	r.heal()
	r.repair()
	r.logs(fifth, "gone on from older disks")
	r.operate(failover.Request{Op: failover.OpRelease})
	r.whole()
}

// connectionsEnd is how long after a cut its connections have been given up.
const connectionsEnd = 6 * time.Second

func (r *run) backUpRunning(members []string) {
	r.freeze(members...)
	for _, name := range members {
		r.backUp(name)
	}
	r.wake(members...)
}

// restoreAfterFailover fails over from site d, while e is cut off. It then starts members on
// their backups, before the stores that saw it, and demands that no cell moves.
func (r *run) restoreAfterFailover(members []string) {
	r.cut("d")
	r.resumesWhereItCan()

	var informed []string
	for _, n := range r.working(cell.RoleStore) {
		informed = append(informed, n.Name)
	}
	r.kill(slices.Concat(members, informed)...)
	for _, name := range members {
		r.rollBack(name)
	}
	r.cellsWaited = true
	r.heal()
	r.start(members...)
	r.awaitStatus(check.Bound, "status to name the missing stores, and take them for dead", func(s *admin.Status) error {
		dead := slices.DeleteFunc(slices.Clone(s.Stores), func(store admin.Store) bool { return store.Health != failover.HealthDead })
		if len(dead) != len(informed) || len(s.Unreported) != len(informed) {
			return fmt.Errorf("%d are dead, and it names %v", len(dead), s.Unreported)
		}
		return nil
	})
	r.sleep(2 * time.Second)
	r.awaitStatus(check.Bound, "every cell to be where the backup has it", func(s *admin.Status) error {
		if !s.Serving() || slices.ContainsFunc(s.Cells, func(c admin.Cell) bool { return !c.Unconfirmed }) {
			return errors.New("some have moved")
		}
		return nil
	})
	r.start(informed...)
	r.awaitStatus(check.Bound, "every store to be up", func(s *admin.Status) error {
		if slices.ContainsFunc(s.Stores, func(store admin.Store) bool { return !store.Alive }) {
			return errors.New("some are not")
		}
		return nil
	})
	r.operate(failover.Request{Op: failover.OpRecover})
	r.whole()
}

func controllerLoses(spoil func(*run, string)) func(*run) {
	return func(r *run) {
		members := r.named(cell.RoleController)
		r.kill(members...)
		for _, name := range members {
			r.backUp(name)
		}
		r.start(members...)
		r.cut("a")
		r.resumes()
		r.heal()
		r.whole()
		r.settles()
		r.kill(members...)
		for _, name := range members {
			spoil(r, name)
		}
		r.start(members...)
		r.awaitStatus(check.Bound, "status to report the loss", func(s *admin.Status) error {
			if s.Lost == 0 {
				return errors.New("it reports none")
			}
			return nil
		})
		r.resumes()
		r.operate(failover.Request{Op: failover.OpRecover})
		r.whole()
		r.kill("b")
		r.resumes()
	}
}
