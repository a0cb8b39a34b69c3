package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	metricPrefix  = "cellgate_controller_"
	scrapeTimeout = 2 * time.Second
)

// metrics holds the counters. The gauges are read from the status at each scrape,
// so they cannot disagree with it.
type metrics struct {
	controller *controller
	moves      *prometheus.CounterVec
	dropped    prometheus.Counter
}

func newMetrics(c *controller) *metrics {
	add := promauto.With(c.node.Metrics)
	m := &metrics{
		controller: c,
		moves: add.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "moves_total", Help: "Records committed while this member led, by their state and cause.",
		}, []string{"state", "cause"}),
		dropped: add.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "dropped_messages_total", Help: "Messages dropped at a full queue.",
		}),
	}
	c.node.Metrics.MustRegister(m)
	return m
}

// Describe describes nothing, which leaves the gauges unchecked by the registry.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

// Collect gives the gauges.
func (m *metrics) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	s, err := m.controller.status(ctx)
	if err != nil {
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	g := gauges(out)
	g.set("leading", "1 on the leader, whose other gauges are the ones to trust.", one(s.FromLeader()), nil)
	g.set("has_leader", "1 if this member knows a leader.", one(s.Leader != ""), nil)
	g.set("term", "The Raft term, which rises at each election.", float64(s.Term), nil)
	g.set("applied_index", "The last Raft entry applied.", float64(s.Applied), nil)
	g.set("records_lost", "Cells whose latest records the controller has lost.", float64(s.Lost), nil)
	g.set("holds", "Holds in force.", float64(len(s.Holds)), nil)
	g.set("cut_links", "Directions between live sites in which nothing is heard.", float64(len(s.Links)), nil)
	g.set("gateways", "Subscribed gateways, of all members in reach.", float64(s.Gateways.Count), nil)
	g.set("gateways_current", "Gateways that have confirmed the present routes.", float64(s.Gateways.Current), nil)
	g.set("route_spread_seconds", "From the latest change to its latest confirmation by a gateway.", s.Gateways.SpreadMillis/1000, nil)
	backup := cmp.Or(s.Backup, new(admin.Backup))
	g.set("backup_on", "1 if the cluster is being backed up.", one(backup.On), nil)
	g.set("backup_age_seconds", "The age of the newest cut that can be restored, or 0 if the backup is off.", one(backup.On)*backup.AgeSeconds, nil)
	g.cells(s)
	g.nodes(s)
	g.load(s)
	for _, rule := range admin.Rules {
		found := slices.ContainsFunc(s.Findings, func(f admin.Finding) bool { return f.Code == rule.Code })
		g.set("finding", "1 while `cellgate status` has this finding.", one(found), prometheus.Labels{"code": rule.Code, "level": string(rule.Severity)})
	}
}

type gauges chan<- prometheus.Metric

func (g gauges) set(name, help string, value float64, labels prometheus.Labels) {
	g <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), prometheus.GaugeValue, value)
}

func (g gauges) cells(s *admin.Status) {
	for state := cell.Serving; state <= cell.Open; state++ {
		g.set("cells", "Cells in each state.", float64(s.Count(state)), prometheus.Labels{"state": state.String()})
	}
	var stuck, unsettled, unprotected, onTwoSites, standbyLag, spareLag float64
	for _, c := range s.Cells {
		stuck, unsettled, unprotected = stuck+one(c.Stuck), unsettled+one(!c.Settled), unprotected+one(!c.Protected)
		onTwoSites += one(c.OnTwoSites)
		standbyLag, spareLag = max(standbyLag, float64(c.StandbyLag.Millis)/1000), max(spareLag, float64(c.SpareLag.Millis)/1000)
	}
	g.set("cells_closed", "Cells that take no writes.", float64(s.Closed()), nil)
	g.set("cells_stuck", "Cells that cannot safely reopen.", stuck, nil)
	g.set("cells_unsettled", "Cells that are not serving where they belong.", unsettled, nil)
	g.set("cells_unprotected", "Cells without a spare that is ready to take over.", unprotected, nil)
	g.set("cells_on_two_sites", "Cells that are to have two standbys, and have one.", onTwoSites, nil)
	for follower, lag := range map[string]float64{"standby": standbyLag, "spare": spareLag} {
		g.set("lag_seconds", "The worst apply lag among the cells.", lag, prometheus.Labels{"follower": follower})
	}
}

func (g gauges) nodes(s *admin.Status) {
	for _, n := range s.Nodes {
		if n.ClockSkewMillis != nil {
			g.set("clock_skew_seconds", "How far a member's or a store's wall clock is ahead of the cluster's time.", float64(*n.ClockSkewMillis)/1000, prometheus.Labels{"clock": n.Name})
		}
	}
	for _, site := range s.Sites {
		labels := prometheus.Labels{"site": site.Name}
		g.set("site_up", "0 if a majority of members hear nothing from the site.", one(site.Alive), labels)
		if site.Members > 0 {
			g.set("member_up", "1 if this member hears all of the site's members.", one(site.MemberAlive), labels)
		}
	}
	for _, store := range s.Stores {
		labels := prometheus.Labels{"site": store.Site, "store": store.Name}
		g.set("store_up", "0 if the store is dead, stalled or unheard of.", one(store.Alive), labels)
		g.set("store_retired", "1 if the store is gone for good.", one(store.Mode == failover.ModeRetired), labels)
		g.set("store_full", "1 if the store's disk has no room for more copies.", one(store.Full), labels)
		g.set("store_slow", "1 while the store is kept from cells for being slow.", one(store.Slow), labels)
		g.set("store_homes", "Cells whose home the store is.", float64(store.Homes), labels)
	}
}

func one(is bool) float64 {
	if is {
		return 1
	}
	return 0
}
