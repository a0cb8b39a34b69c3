package controller

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
)

// load gives every cell's and store's work, so that topk finds the busiest and a
// series does not come and go with its rank. Only the leader gives the cells'.
func (g gauges) load(s *admin.Status) {
	for _, store := range s.Stores {
		labels := prometheus.Labels{"site": store.Site, "store": store.Name}
		g.set("store_work", "Units of work a second, as home and as follower.", float64(store.Work)*one(store.Alive), labels)
		g.set("store_cpu_cores", "Cores that the store's process uses.", store.CPU*one(store.Alive), labels)
		if store.Alive && store.Measured {
			g.set("store_free_bytes", "Free disk, less the reserve into which no copy is made.", float64(store.FreeBytes), labels)
			g.set("store_state_bytes", "The size of the store's copies.", float64(store.StateBytes), labels)
		}
	}
	g.set("cold_bytes", "The size of the history that has left the stores, in one of its places.", float64(s.ColdBytes), nil)
	if !s.FromLeader() {
		return
	}
	for _, c := range s.Cells {
		labels := prometheus.Labels{"cell": strconv.Itoa(int(c.Cell))}
		g.set("cell_work", "Units of work a second: a short answer is 1, and an arriving transfer about that.", float64(c.Work), labels)
	}
}

func (t names) loss(l failover.Loss) *admin.Loss {
	loss := &admin.Loss{
		Fits: l.Busiest != 0 && l.Unabsorbed == 0 && len(l.Overloaded) == 0, Overloaded: []string{},
		Busiest: t.node(l.Busiest), CPU: l.Cores, Busy: l.Busy, Fullest: t.node(l.Fullest), FreeBytes: l.Room,
	}
	for _, id := range l.Overloaded {
		loss.Overloaded = append(loss.Overloaded, t.node(id))
	}
	return loss
}
