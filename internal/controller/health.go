package controller

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// twiceLife is how long two processes of one name are reported after they last took turns.
	twiceLife = 5 * time.Second
	// stallLife is how long a stall is shown after its last report. By then a cell's next home has reported it.
	stallLife = 4 * time.Second
	// maxEarlier bounds the processes that are remembered for one name.
	maxEarlier = 8
)

// healthReports has the latest word of each store and member on itself.
type healthReports struct {
	mu   sync.Mutex
	byID map[cell.NodeID]healthReport
	// stalls has the last report for each pair of cells.
	stalls []stallReport
}

type stallReport struct {
	msg.Stall
	by cell.NodeID
	at time.Time
}

type healthReport struct {
	msg.Health
	at time.Time
	// earlier has Started of the processes that were heard before this one, latest first. They are
	// compared only for equality, since a wall clock may step back.
	earlier []int64
	// twiceAt is when one of those was last heard again.
	twiceAt time.Time
}

func (h *healthReports) hear(from cell.NodeID, m *msg.Health) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byID == nil {
		h.byID = map[cell.NodeID]healthReport{}
	}
	r := h.byID[from]
	if m.Started != r.Started {
		if slices.Contains(r.earlier, m.Started) {
			r.twiceAt = time.Now()
		}
		r.earlier = append([]int64{r.Started}, r.earlier[:min(len(r.earlier), maxEarlier-1)]...)
	}
	traces := cmp.Or(m.Traces, r.Traces)
	r.Health, r.at = *m, time.Now()
	r.Traces = traces
	h.byID[from] = r
	for _, s := range m.Stalls {
		h.stalls = slices.DeleteFunc(h.stalls, func(old stallReport) bool {
			return old.From == s.From && old.To == s.To || r.at.Sub(old.at) > stallLife
		})
		h.stalls = append(h.stalls, stallReport{s, from, r.at})
	}
}

func (h *healthReports) of(id cell.NodeID, now time.Time) healthReport {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := h.byID[id]
	if now.Sub(r.at) > node.ReportLife {
		r = healthReport{}
	}
	r.Stalls = nil
	for _, s := range h.stalls {
		if s.by == id && now.Sub(s.at) <= stallLife {
			r.Stalls = append(r.Stalls, s.Stall)
		}
	}
	return r
}

// traces returns the last that a store has reported, however long ago.
func (h *healthReports) traces(store cell.NodeID) *cell.Set {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.byID[store].Traces
}

// coldBytes adds up each cell's cold history, as the copy that has adopted most of it has lately said.
func (h *healthReports) coldBytes(now time.Time) (sum uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var most [cell.Count]uint64
	for _, r := range h.byID {
		for i := 0; i < len(r.History.Copies) && now.Sub(r.at) <= node.ReportLife; i++ {
			c := r.History.Copies[i]
			most[c.Cell] = max(most[c.Cell], c.Bytes)
		}
	}
	for _, bytes := range most {
		sum += bytes
	}
	return sum
}

// sendHealth tells every member, this one too. Stores need only the clock, and the keys that all have.
func (c *controller) sendHealth(m msg.Message) {
	for id := range cell.AllMembers {
		if to := msg.To(id); id == c.node.Self.ID {
			c.receive(to, []msg.Message{m})
		} else {
			c.net.Send(to, m)
		}
	}
	reading := &msg.Health{Clock: m.(*msg.Health).Clock, ArchiveKeys: c.node.SharedKeys()}
	for _, store := range c.node.Config().Topology().Stores() {
		if c.net.Connected(store.ID) {
			c.net.Send(msg.To(store.ID), reading)
		}
	}
}

// describeNodes gives what each member, store and router, and each site's gateways, have reported.
func (c *controller) describeNodes(v view) (nodes []admin.Node) {
	describe := func(n admin.Node, r healthReport) {
		n.Reporting, n.Ready, n.ReloadFailed, n.Overrides = r.Processes, r.Ready, r.ReloadFailed, r.Overrides
		n.Twice, n.Versions = v.local.Sub(r.twiceAt) < twiceLife, map[string]int{}
		if r.Processes > 0 {
			n.CertificateSeconds = r.Expires - v.wall.Unix()
			n.Supports, n.ClusterVersion, n.Outdated = r.Supports.OrFirst(), r.Version.OrFirst(), r.Outdated
		}
		if !r.at.IsZero() {
			n.AgeMillis = (v.local.Sub(r.at) + statusLife).Milliseconds()
		}
		for _, peer := range r.Unreached {
			switch isMember := peer.Role() == cell.RoleController; {
			case isMember && peer <= cell.Members && v.member.Hears(peer):
				n.UnreachedMembers = append(n.UnreachedMembers, v.node(peer))
			case isMember || v.down(peer):
			case c.returns.explain(v.now, n.Site, peer):
				n.Connecting = true
			default:
				n.Unreached = append(n.Unreached, v.node(peer))
			}
		}
		for _, build := range r.Builds {
			n.Versions[build.Version] = build.Processes
		}
		for _, id := range r.FailingTimers {
			n.FailingTimers = append(n.FailingTimers, int(id))
		}
		if keys := r.ArchiveKeys; len(keys) > 0 {
			n.ArchiveKey = fmt.Sprintf("%016x", keys[len(keys)-1])
		}
		h := &r.History
		n.History = admin.History{Down: admin.HistoryFault(h.Down), Behind: admin.HistoryFault(h.Behind), Damaged: admin.HistoryFault(h.Damaged), Unheld: admin.HistoryFault(h.Unheld)}
		n.History.BorrowedBytes, n.History.Unfetched = h.Borrowed, admin.HistoryFault(h.Unfetched)
		for _, s := range r.Stalls {
			n.Stalls = append(n.Stalls, admin.Stall{From: s.From, To: s.To, Seconds: int64(s.For / time.Second)})
		}
		nodes = append(nodes, n)
	}
	for _, n := range v.Nodes {
		takesPart := n.ID.Role() == cell.RoleController && v.member.Hears(n.ID)
		described := admin.Node{Name: n.Name, Role: n.ID.Role(), Site: v.SiteNames[n.Site], Configured: 1, TakesPart: takesPart}
		if skew, ok := c.node.Clock.Skew(n.ID); ok {
			described.ClockSkewMillis = new(skew.Milliseconds())
		}
		describe(described, c.health.of(n.ID, v.local))
	}
	sums, routers := c.traffic.bySite(), map[cell.NodeID]healthReport{}
	for _, sum := range sums {
		for _, r := range sum.Routers {
			routers[r.ID] = healthReport{Health: r.Health, at: v.local.Add(-r.Age)}
		}
	}
	var gateways cell.BySite[int]
	for _, n := range c.node.Config().Nodes {
		switch n.Role {
		case cell.RoleGateway:
			gateways[n.Site] += max(n.Count, 1)
		case cell.RoleRouter:
			describe(admin.Node{Name: n.Name, Role: n.Role, Site: n.SiteName, HostRouter: n.HostRouter, Configured: 1}, routers[n.ID])
		}
	}
	for site := range v.Sites().All {
		name := v.SiteNames[site]
		describe(admin.Node{Name: "gateways at " + name, Role: cell.RoleGateway, Site: name, Configured: gateways[site]}, healthReport{Health: sums[site].Health})
	}
	return nodes
}

// describeRollout joins what all nodes have reported of their configurations.
func (c *controller) describeRollout(v view) admin.Rollout {
	all := admin.Rollout{Revisions: map[string]uint64{}, IDs: map[string]string{}, Failures: []string{}, Refused: []string{}}
	add := func(r msg.Rollout) {
		all.Revision, all.Refused = max(all.Revision, r.Newest), append(all.Refused, r.Refused...)
		for _, p := range r.Oldest {
			all.Revisions[p.Name], all.IDs[p.Name] = p.Revision, p.ID
		}
		if r.Failure != "" {
			all.Failures = append(all.Failures, r.Failure)
		}
	}
	for _, n := range v.Nodes {
		add(c.health.of(n.ID, v.local).Rollout)
	}
	for _, sum := range c.traffic.bySite() {
		add(sum.Health.Rollout)
		for _, router := range sum.Routers {
			add(router.Health.Rollout)
		}
	}
	slices.Sort(all.Refused)
	all.Refused = slices.Compact(all.Refused)
	return all
}
