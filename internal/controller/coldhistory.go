package controller

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// describePlaces returns nil for a cluster with no cold history.
func (c *controller) describePlaces(v view, s *admin.Status) *admin.Places {
	cfg := c.node.Newest()
	if cfg.PlacesDigest() == 0 {
		return nil
	}
	reports := map[string]msg.HistoryHealth{}
	for _, n := range v.Nodes {
		reports[n.Name] = c.health.of(n.ID, v.local).History
	}
	return provePlaces(cfg, s, reports)
}

// provePlaces takes the stores' latest reports, by name. Names in brackets are rules of spec/cold.
func provePlaces(cfg *config.Cluster, s *admin.Status, reports map[string]msg.HistoryHealth) *admin.Places {
	places, digest := new(admin.Places), cfg.PlacesDigest()
	for _, store := range s.Stores {
		if store.Alive && reports[store.Name].Places != digest { // [all-follow]
			places.Awaited = append(places.Awaited, store.Name)
		}
	}
	var doubted [cell.Count]uint8
	for _, report := range reports {
		for i := 0; i < len(report.Doubts) && report.Places == digest; i++ {
			doubted[report.Doubts[i].Cell] |= report.Doubts[i].Places
		}
	}
	for _, c := range s.Cells {
		var proof msg.ColdProof // [silence-is-unknown]
		report := reports[c.HomeStore]
		i := slices.IndexFunc(report.Proofs, func(p msg.ColdProof) bool { return p.Cell == c.Cell && p.Epoch == c.Epoch }) // [present-home]
		if i >= 0 && report.Places == digest && places.Awaited == nil && c.State.Active() && !c.Closed {
			proof = report.Proofs[i]
		}
		for bit, url := range cfg.PlacesOf(c.Cell) {
			addProof(places, url, c.Cell, (proof.Places&^doubted[c.Cell])>>bit&1 == 1)
		}
	}
	return places
}

func addProof(places *admin.Places, url string, id cell.ID, proven bool) {
	i := slices.IndexFunc(places.Each, func(p admin.Place) bool { return p.URL == url })
	if i < 0 {
		i, places.Each = len(places.Each), append(places.Each, admin.Place{URL: url, Proven: []int{}, Unproven: []int{}})
	}
	if p := &places.Each[i]; proven {
		p.Proven = append(p.Proven, int(id))
	} else {
		p.Unproven = append(p.Unproven, int(id))
	}
}
