package admin

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// History is what is wrong with cold history, as one store sees it. It is zero while nothing is.
type History struct {
	// Down is about places that do not answer, Behind about copies that keep their rows since a volume
	// cannot be built or adopted, and Damaged about volumes with an object that no place has.
	Down    HistoryFault `json:"down,omitzero"`
	Behind  HistoryFault `json:"behind,omitzero"`
	Damaged HistoryFault `json:"damaged,omitzero"`
	// Unheld is about volumes that it has failed to give to some place.
	Unheld HistoryFault `json:"unheld,omitzero"`
	// BorrowedBytes is what its copies have yet to fetch from the archive that was restored, and Unfetched is about those that fail to.
	BorrowedBytes uint64       `json:"borrowed_bytes,omitzero"`
	Unfetched     HistoryFault `json:"unfetched,omitzero"`
}

// Places is what the cells' homes have proven of the places of cold history. A cell of which there is no word is proven nowhere.
type Places struct {
	Each []Place `json:"each"`
	// Awaited names the stores that run, and have not reported the same places. Each could build a volume into others, so nothing is proven meanwhile.
	Awaited []string `json:"awaited_stores,omitempty"`
}

// Place is one of them. It is Proven to have every volume of some of its cells.
type Place struct {
	URL      string `json:"url"`
	Proven   []int  `json:"proven_cells"`
	Unproven []int  `json:"unproven_cells"`
}

// suffice reports whether some places are proven to be enough for a cell.
func (p *Places) suffice(id cell.ID, urls []string) bool {
	return p != nil &&
		slices.ContainsFunc(p.Each, func(each Place) bool { return slices.Contains(urls, each.URL) && slices.Contains(each.Proven, int(id)) })
}

// HistoryFault counts faults of one kind, and describes one.
type HistoryFault struct {
	Count int     `json:"count"`
	Cell  cell.ID `json:"cell"`
	Cause string  `json:"cause"`
}

// historyFaults returns the stores that have one kind, and the first one's.
func (s *Status) historyFaults(kind func(History) HistoryFault) (stores []string, first HistoryFault) {
	for _, n := range s.Nodes {
		if fault := kind(n.History); fault.Count > 0 {
			if stores == nil {
				first = fault
			}
			stores = append(stores, n.Name)
		}
	}
	return stores, first
}

func historyPlaceDown(s *Status) string {
	stores, first := s.historyFaults(func(h History) HistoryFault { return h.Down })
	if stores == nil {
		return ""
	}
	return fmt.Sprintf("a place of cold history does not answer %s: %s", some(stores), first.Cause)
}

func historyBehind(s *Status) string {
	stores, first := s.historyFaults(func(h History) HistoryFault { return h.Behind })
	if stores == nil {
		return ""
	}
	return fmt.Sprintf("history that is due to go cold stays on %s; of cell %d: %s", some(stores), first.Cell, first.Cause)
}

func historyDamaged(s *Status) string {
	stores, first := s.historyFaults(func(h History) HistoryFault { return h.Damaged })
	if stores == nil {
		return ""
	}
	return fmt.Sprintf("%s found that no place has some of the cold history, and could not put it back from the backup; of cell %d: %s", some(stores), first.Cell, first.Cause)
}

func historyFilling(s *Status) string {
	if s.Places == nil {
		return ""
	}
	var lacking []string
	for _, p := range s.Places.Each {
		if len(p.Unproven) > 0 {
			lacking = append(lacking, fmt.Sprintf("%s (%d cells)", p.URL, len(p.Unproven)))
		}
	}
	if lacking == nil {
		return ""
	}
	return "not yet proven to have all its cold history, and so to replace another place: " + some(lacking) + s.whyUnproven()
}

// whyUnproven gives a cause, other than that the copying takes time.
func (s *Status) whyUnproven() string {
	stores, first := s.historyFaults(func(h History) HistoryFault { return h.Unheld })
	switch {
	case s.Places == nil:
		return "; the leader must run this release"
	case len(s.Places.Awaited) > 0:
		return "; no word on the present places from " + some(s.Places.Awaited) + ", and a store gives that only with this release"
	case stores != nil:
		return fmt.Sprintf("; of cell %d on %s: %s", first.Cell, stores[0], first.Cause)
	}
	return ""
}

// CheckPlaces refuses a change that takes a place from a cell, unless one that stays is proven to have all its volumes.
// A nil status proves nothing. The error names the cells.
func (s *Status) CheckPlaces(old, next *config.Cluster) error {
	var leaving, cells []string
	for i := range cell.Count {
		id := cell.ID(i)
		stay := next.PlacesOf(id)
		leave := slices.DeleteFunc(slices.Clone(old.PlacesOf(id)), func(url string) bool { return slices.Contains(stay, url) })
		if len(leave) > 0 && (s == nil || !s.FromLeader() || !s.Places.suffice(id, stay)) {
			leaving, cells = append(leaving, leave...), append(cells, strconv.Itoa(i))
		}
	}
	if cells == nil {
		return nil
	}
	why := "; no leader has answered"
	if s != nil && s.FromLeader() {
		why = s.whyUnproven()
	}
	which := "cells " + strings.Join(cells, ", ")
	if len(cells) == cell.Count {
		which = "all cells"
	}
	slices.Sort(leaving)
	return &failover.Refusal{Code: failover.CodeNotNow, Detail: fmt.Sprintf(
		"without %s, the cold history of %s may be lost, since no place that stays is proven to have all of it%s. Wait until history_filling no longer names such a place, or give --accept-loss",
		strings.Join(slices.Compact(leaving), " and "), which, why)}
}

func historyBorrowed(s *Status) string {
	var stores []string
	for _, n := range s.Nodes {
		if n.History.BorrowedBytes > 0 {
			stores = append(stores, n.Name)
		}
	}
	if stores == nil {
		return borrowingUnknown(s)
	}
	text := fmt.Sprintf("keep the archive that was restored, since some of its history has yet to be fetched by %s", some(stores))
	if failing, first := s.historyFaults(func(h History) HistoryFault { return h.Unfetched }); failing != nil {
		text += fmt.Sprintf("; of cell %d on %s: %s", first.Cell, failing[0], first.Cause)
	}
	return text
}

// borrowingUnknown is empty only if each store that runs has reported, and each cell has a whole copy of its pair among those.
// Only stores know whether their cluster was ever restored.
func borrowingUnknown(s *Status) string {
	reports := map[string]bool{}
	for _, n := range s.Nodes {
		reports[n.Name] = n.Reporting > 0
	}
	silent := slices.ContainsFunc(s.Stores, func(store Store) bool { return store.Alive && !reports[store.Name] })
	unheard := slices.ContainsFunc(s.Cells, func(c Cell) bool {
		return !slices.ContainsFunc(c.Copies, func(held Copy) bool {
			return held.Complete && reports[held.Store] && (held.Store == c.HomeStore || held.Store == c.StandbyStore)
		})
	})
	if s.Incarnation.None || !silent && !unheard {
		return ""
	}
	return "if this cluster was restored, keep that archive, since some stores have yet to say whether they need it"
}
