package controller

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ferrowise/cellgate/internal/controller/admin"
)

// load gives every cell's and store's work, so that topk finds the busiest and a
// series does not come and go with its rank. Only the leader gives the cells'.
func (g gauges) load(s *admin.Status) {
	for _, store := range s.Stores {
		labels := prometheus.Labels{"site": store.Site, "store": store.Name}
		g.set("store_work", "Units of work a second, as home and as follower.", float64(store.Work)*one(store.Alive), labels)
		g.set("store_cpu_cores", "Cores that the store's process uses.", store.CPU*one(store.Alive), labels)
	}
	if !s.FromLeader() {
		return
	}
	for _, c := range s.Cells {
		labels := prometheus.Labels{"cell": strconv.Itoa(int(c.Cell))}
		g.set("cell_work", "Units of work a second: a short answer is 1, and an arriving transfer about that.", float64(c.Work), labels)
	}
}
