package drill

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/check"
)

// resumes demands that every cell takes a write from every surviving site,
// within the promised time of the latest fault or repair. If that has been shown
// already, the time counts from now.
func (r *run) resumes() {
	r.writeEverywhere(func([]*canary) bool { return false })
}

// resumesWhereItCan is like resumes, but lets a cell wait if it has to and says
// why. It returns those cells.
func (r *run) resumesWhereItCan() (waiting []admin.Cell) {
	left := r.writeEverywhere(func(left []*canary) bool {
		status, err := r.leaderStatus()
		if err != nil {
			return false
		}
		waiting = slices.DeleteFunc(status.Cells, func(c admin.Cell) bool { return !r.mayWait(c) })
		return !slices.ContainsFunc(left, func(c *canary) bool {
			return !slices.ContainsFunc(waiting, func(w admin.Cell) bool { return w.Cell == c.cell })
		})
	})
	if len(left) == 0 {
		return nil
	}
	r.cellsWaited = true
	r.say("%d cells wait, such as cell %d: %s. %s", len(waiting), waiting[0].Cell, waiting[0].Reason, waiting[0].Remedy)
	return waiting
}

// writeEverywhere repeats each write until it succeeds, or all that are left are excused.
func (r *run) writeEverywhere(excused func(left []*canary) bool) []*canary {
	gateways := r.working(cell.RoleGateway)
	left, slowest := everyCell(gateways...), time.Duration(0)
	since := cmp.Or(r.changedAt, r.now())
	r.changedAt = 0
	for ; ; r.sleep(pollEvery) {
		r.callEach(left, r.deposit)
		left = slices.DeleteFunc(left, func(c *canary) bool {
			if c.last.ok() {
				slowest = max(slowest, c.at-since)
			}
			return c.last.ok()
		})
		r.nobodyCrashed()
		if len(left) == 0 || excused(left) {
			break
		}
		if r.now() > since+check.Bound {
			r.explainOutage(left)
		}
	}
	r.demand(slowest <= check.Bound, "writes took %v to resume", slowest)
	r.result.SlowestResume = max(r.result.SlowestResume, slowest)
	r.say("%d of %d writes, one from each of %d gateways to each cell, succeeded within %.1f s",
		len(gateways)*cell.Count-len(left), len(gateways)*cell.Count, len(gateways), slowest.Seconds())
	return left
}

func (r *run) explainOutage(left []*canary) {
	status, err := r.leaderStatus()
	view := fmt.Sprint(err)
	if err == nil {
		// A cell that may wait is not the one to explain.
		if i := slices.IndexFunc(left, func(c *canary) bool { return !r.mayWait(status.Cells[c.cell]) }); i >= 0 {
			left[0], left[i] = left[i], left[0]
		}
		view = describe(status.Cells[left[0].cell])
	}
	r.demand(false, "%d writes still fail after %v, such as to %s; status: %s", len(left), check.Bound, left[0], view)
}

// mayWait reports whether a cell is excused from the promise to resume, and
// tells its operator so.
func (r *run) mayWait(c admin.Cell) bool {
	if !c.Stuck || c.Reason == "" || c.Remedy == "" {
		return false
	}
	working := r.working(cell.RoleStore)
	if !slices.ContainsFunc(working, func(n *node) bool { return n.Site != working[0].Site }) {
		return true
	}
	home, standby := r.node(c.HomeStore), r.node(c.StandbyStore)
	sound := slices.ContainsFunc(c.Copies, func(copy admin.Copy) bool {
		n := r.node(copy.Store)
		return (n == home || n == standby) && !r.out(n) && copy.Complete && (copy.Verified || !n.restarted)
	})
	historyAway := c.Wait == failover.WaitNoCompleteCopy && len(working) < len(r.named(cell.RoleStore))
	return !sound && (r.out(home) || r.out(standby) || historyAway)
}

// waits demands that the cells whose pair is at these two sites wait, for the
// reason given, and refuse reads and writes. All the others must resume.
func (r *run) waits(reason, siteA, siteB string) (stuck []admin.Cell) {
	r.resumesWhereItCan()
	paired := func(c admin.Cell) bool {
		return c.Home == siteA && c.Standby == siteB || c.Home == siteB && c.Standby == siteA
	}
	status := r.awaitStatus(check.Bound, fmt.Sprint("status to say ", reason), eachCell(func(c admin.Cell) bool {
		return paired(c) == (c.Stuck && c.Wait == reason)
	}))
	stuck = slices.DeleteFunc(status.Cells, func(c admin.Cell) bool { return !paired(c) })
	r.demand(len(stuck) > 0, "no cell waits for %s and %s", siteA, siteB)
	var all []*canary
	for _, c := range stuck {
		for _, via := range r.working(cell.RoleGateway) {
			all = append(all, &canary{via: via, cell: c.Cell})
		}
	}
	r.refuses(all, http.StatusServiceUnavailable)
	r.say("the %d cells of %s and %s refuse reads and writes, and status says %s", len(stuck), siteA, siteB, reason)
	return stuck
}

// finds demands that status comes to have a finding.
func (r *run) finds(code string) {
	r.awaitStatus(check.Bound, "status to find "+code, func(s *admin.Status) error {
		if !slices.ContainsFunc(s.Findings, func(f admin.Finding) bool { return f.Code == code }) {
			return fmt.Errorf("it finds %v", s.Findings)
		}
		return nil
	})
	r.say("status finds %s", code)
}

// refusedAt demands that a site which is cut off serves nothing, and says so to a balancer.
func (r *run) refusedAt(site string) {
	const promised = 2 * time.Second
	via, unreadyBy := r.node(gateway(site)), r.now()+promised
	r.refuses(everyCell(via), http.StatusServiceUnavailable, http.StatusGatewayTimeout)
	r.sleep(max(unreadyBy-r.now(), 0))
	ready := r.call(http.MethodGet, via.URL+"/readyz", "", "")
	r.demand(ready.status == http.StatusServiceUnavailable, "%s is cut off, but /readyz answers %s", via.Name, ready)
	r.say("%s serves no read or write, and is not ready", via.Name)
}

// refuses demands that writes fail at once, and reads as soon as the longest
// lease of a pair that is not full has run out.
func (r *run) refuses(writes []*canary, statuses ...int) {
	var reads []*canary
	for _, c := range writes {
		reads = append(reads, new(*c))
	}
	var writing sync.WaitGroup
	writing.Go(func() { r.callEach(writes, r.deposit) })
	r.sleep(replica.ShortLease)
	r.callEach(reads, r.read)
	writing.Wait()
	for _, c := range slices.Concat(writes, reads) {
		r.demand(slices.Contains(statuses, c.last.status), "wanted one of %v from %s", statuses, c)
	}
}

// whole demands that writes resume, and waits until the cluster can bear the
// loss of any one disk. It is for when no fault is in force.
func (r *run) whole() {
	r.resumes()
	r.await(check.Bound, "every member to boot", r.booted)
	r.awaitStatus(patience, "two complete copies of each cell", eachCellOnce(func(c admin.Cell) bool {
		sound := slices.DeleteFunc(slices.Clone(c.Copies), func(copy admin.Copy) bool { return !copy.Verified || !copy.Complete })
		return c.State == cell.Serving && len(sound) == 1+len(c.Standbys)
	}))
	for _, n := range r.nodes {
		n.restarted = false
	}
}

// booted asks each working member itself whether it has booted.
func (r *run) booted() error {
	for _, n := range r.working(cell.RoleController) {
		var status admin.Status
		if err := r.ask(n, "/v1/status", &status); err != nil || status.Booting {
			return fmt.Errorf("%s has not booted (error: %w)", n.Name, err)
		}
	}
	return nil
}

// protected waits until each cell has a ready spare too.
func (r *run) protected() {
	r.awaitStatus(patience, "three copies of each cell", eachCellOnce(func(c admin.Cell) bool { return c.Protected }))
	r.say("every cell has three copies")
}

// settles waits until each cell is back where it belongs, with no request failing meanwhile.
func (r *run) settles() {
	r.unnoticed(func() {
		r.awaitStatus(patience, "the cells to settle", eachCell(func(c admin.Cell) bool { return c.Settled && c.Protected }))
	})
	r.changedAt = 0 // Failback has no promised time, and may not cost a single request.
	r.say("every cell is where it belongs, with three copies")
}

// unnoticed demands that no request fails at a surviving site during an action.
// That is judged at the end, from the record.
func (r *run) unnoticed(action func()) {
	from := r.now()
	action()
	r.calms = append(r.calms, period{from, r.now()})
}

// noFailover demands that no cell is isolated during an action, except to move
// it back to where it belongs.
func (r *run) noFailover(action func()) {
	after := r.mark()
	action()
	for _, e := range r.events(after) {
		r.demand(e.State != cell.Isolated || e.Cause.Routine(),
			"cell %d failed over without need, in epoch %d: %s %s", *e.Cell, e.Epoch, e.Cause, e.Store)
	}
	r.say("no cell failed over")
}

// calm demands a time with no failover and no failed request at a surviving site.
func (r *run) calm(d time.Duration) {
	r.noFailover(func() { r.unnoticed(func() { r.sleep(d) }) })
}

// movesAtMost demands that an action isolates no cell more often than this.
func (r *run) movesAtMost(limit int, action func()) {
	after, most := r.mark(), 0
	action()
	var moves [cell.Count]int
	for _, e := range r.events(after) {
		if e.State == cell.Isolated {
			moves[*e.Cell]++
			most = max(most, moves[*e.Cell])
			r.demand(most <= limit, "cell %d was isolated %d times, last for %s", *e.Cell, most, e.Cause)
		}
	}
	r.say("no cell was isolated more than %d times", most)
}

// successors are the states that may follow each state, besides isolated.
var successors = map[cell.State][]cell.State{
	cell.Isolated:   {cell.CatchingUp},
	cell.CatchingUp: {cell.Promoted},
	cell.Promoted:   {cell.Open},
	cell.Open:       {cell.Open, cell.Serving},
	cell.Serving:    {cell.Serving},
}

// movesInOrder demands that the log of moves shows each cell going through its
// states in order, one epoch at a time.
func (r *run) movesInOrder() {
	var last [cell.Count]admin.Event
	for _, e := range r.events(0) {
		was := last[*e.Cell]
		last[*e.Cell] = e
		if was.Cell == nil || e.Cause == failover.CauseRecovered && e.Epoch > was.Epoch {
			continue
		}
		r.demand(e.Epoch == was.Epoch+1 && (e.State == cell.Isolated || slices.Contains(successors[was.State], e.State)),
			"cell %d went from %s in epoch %d to %s in epoch %d", *e.Cell, was.State, was.Epoch, e.State, e.Epoch)
	}
}
