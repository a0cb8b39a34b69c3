package drill

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

const (
	pollEvery = 200 * time.Millisecond
	// watchEvery is well below the shortest round trip, so that a fault can
	// follow one move and come before the next.
	watchEvery = 4 * time.Millisecond
	// patience is for work with no promised bound, such as refills and failback.
	patience = 4 * time.Minute
)

// await polls until a condition returns nil, and fails with its last complaint.
func (r *run) await(limit time.Duration, what string, condition func() error) {
	for deadline := r.now() + limit; ; r.sleep(pollEvery) {
		r.nobodyCrashed()
		err := condition()
		if err == nil {
			return
		}
		r.demand(r.now() < deadline, "waited %v for %s: %v", limit, what, err)
	}
}

// ask gets a path of a member's admin API.
func (r *run) ask(member *node, path string, into any) error {
	if a := r.call(http.MethodGet, member.AdminURL+path, r.info.AdminToken, ""); !a.decode(into) {
		return fmt.Errorf("%s answered %s", member.Name, a)
	}
	return nil
}

// leaderStatus returns the view of a leader that is not out.
func (r *run) leaderStatus() (*admin.Status, error) {
	status, err := r.admin.Status(r.ctx)
	if err == nil && (!status.FromLeader() || r.out(r.node(status.Leader))) {
		err = errors.New("the controller has no leader")
	}
	return status, err
}

// awaitStatus returns the leader's first view that meets a condition.
func (r *run) awaitStatus(limit time.Duration, what string, condition func(*admin.Status) error) (status *admin.Status) {
	r.await(limit, what, func() (err error) {
		status, err = r.leaderStatus()
		if err != nil {
			return err
		}
		return condition(status)
	})
	return status
}

func (r *run) status() *admin.Status {
	return r.awaitStatus(check.Bound, "a status", func(*admin.Status) error { return nil })
}

// awaitStore waits until status describes a store in some way.
func (r *run) awaitStore(name, what string, test func(admin.Store) bool) {
	r.awaitStatus(check.Bound, fmt.Sprintf("status to show %s as %s", name, what), func(s *admin.Status) error {
		if !slices.ContainsFunc(s.Stores, func(s admin.Store) bool { return s.Name == name && test(s) }) {
			return fmt.Errorf("it has %+v", s.Stores)
		}
		return nil
	})
}

// eachCell makes a condition of a test that all cells must pass.
func eachCell(test func(admin.Cell) bool) func(*admin.Status) error {
	return func(s *admin.Status) error {
		if failing := slices.DeleteFunc(slices.Clone(s.Cells), test); len(failing) > 0 {
			return fmt.Errorf("%d cells fall short, such as %s", len(failing), describe(failing[0]))
		}
		return nil
	}
}

// eachCellOnce is like eachCell, but a cell need pass only once. While cells
// move back to where they belong, a few are always between states.
func eachCellOnce(test func(admin.Cell) bool) func(*admin.Status) error {
	var passed [cell.Count]bool
	return eachCell(func(c admin.Cell) bool {
		passed[c.Cell] = passed[c.Cell] || test(c)
		return passed[c.Cell]
	})
}

func describe(c admin.Cell) string {
	return fmt.Sprintf("cell %d, %s in epoch %d on %s and %s (%s); its copies are %+v",
		c.Cell, c.State, c.Epoch, c.HomeStore, c.StandbyStore, cmp.Or(c.Reason, "waiting for nothing"), c.Copies)
}

func (r *run) leader() *node { return r.node(r.status().Leader) }

// busiest returns the working site with the most cells to lose, leaving some out.
func (r *run) busiest(except ...string) string {
	sites := slices.DeleteFunc(r.status().Sites, func(s admin.Site) bool {
		return slices.Contains(except, s.Name) || r.out(r.node(store(s.Name)))
	})
	return slices.MaxFunc(sites, func(a, b admin.Site) int { return a.Homes + a.Standbys - b.Homes - b.Standbys }).Name
}

// events returns the moves that the leader remembers, after a number.
func (r *run) events(after uint64) []admin.Event {
	var page admin.Events
	r.must(r.ask(r.leader(), fmt.Sprint("/v1/events?after=", after), &page))
	return slices.DeleteFunc(page.Events, func(e admin.Event) bool { return e.Cell == nil })
}

// mark returns the number of the latest move.
func (r *run) mark() uint64 {
	events := r.events(0)
	return events[len(events)-1].Seq
}

// until runs an action, and returns as soon as a cell has then entered a state,
// other than on its way back from an earlier fault.
func (r *run) until(state cell.State, action func()) {
	leader, after := r.leader(), r.mark()
	action()
	var hit [cell.Count]bool
	for deadline := r.now() + check.Bound; ; r.sleep(watchEvery) {
		r.demand(r.now() < deadline, "no cell became %s within %v", state, check.Bound)
		if r.out(leader) {
			leader = r.working(cell.RoleController)[0]
		}
		var page admin.Events
		r.must(r.ask(leader, fmt.Sprint("/v1/events?after=", after), &page))
		for _, e := range page.Events {
			after = e.Seq
			if e.Cell == nil {
				continue
			}
			hit[*e.Cell] = hit[*e.Cell] || e.State == cell.Isolated && !e.Cause.Routine()
			if hit[*e.Cell] && e.State == state {
				r.say("cell %d is %s", *e.Cell, state)
				return
			}
		}
	}
}

// pids returns each node's process id, which is zero if it is down.
func (r *run) pids() map[string]int {
	info, err := r.lab.Info()
	r.must(err)
	pids := map[string]int{}
	for _, n := range info.Nodes {
		pids[n.Name] = n.PID
	}
	return pids
}

// nobodyCrashed demands that every node runs, unless the drill ended it or broke its disk.
func (r *run) nobodyCrashed() {
	pids := r.pids()
	for _, n := range r.nodes {
		if !n.down && pids[n.Name] == 0 {
			markDown(n)
			r.demand(n.mend != nil, "%s has exited by itself: see %s", n.Name, n.Log)
			r.say("%s has stopped, as it should", n.Name)
		}
	}
}
