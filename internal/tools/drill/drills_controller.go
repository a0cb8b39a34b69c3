package drill

import (
	"errors"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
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
		Name: "no-controller-midway", Set: CI, Summary: "all five members are killed during a failback: every cell takes writes, those in mid-move too",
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
			r.resumes()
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
		Name: "slow-members", Set: CI, Summary: "every member's syncs take 1.5 s, and the leader's site is lost",
		script: func(r *run) {
			leader := r.leader()
			for _, member := range r.working(cell.RoleController) {
				r.slowDisk(member.Name, 1500*time.Millisecond)
			}
			r.cut(leader.Site)
			r.resumes()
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
				r.begin(failover.Request{Op: failover.OpForce, Cell: &c.Cell, Store: store("b"), IfEpoch: c.Epoch, ConfirmStopped: true})
			}
			r.resumes()
		},
	},
	{
		Name: "force-with-loss", Set: CI, Summary: "all stuck cells are forced at once onto spares that are seconds behind: writes are lost, but no cell has two homes and transfers go on",
		consumes: true,
		only:     []check.Promise{check.OneWriter, check.Fenced, check.WellFormed},
		script: func(r *run) {
			r.freeze(store("c"))
			r.whole()
			r.kill(store("a"), store("b"))
			r.wake(store("c"))
			stuck := r.waits(failover.WaitPairDown, "a", "b")
			r.begin(failover.Request{Op: failover.OpForce, ConfirmStopped: true})
			r.resumes()
			r.repair()
			r.whole()
			r.transfersArrive(stuck)
		},
	},
}
