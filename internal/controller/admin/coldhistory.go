package admin

import (
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// History is what is wrong with cold history, as one store sees it. It is zero while nothing is.
type History struct {
	// Down is about places that do not answer, Behind about copies that keep their rows since a volume
	// cannot be built or adopted, and Damaged about volumes with an object that no place has.
	Down    HistoryFault `json:"down,omitzero"`
	Behind  HistoryFault `json:"behind,omitzero"`
	Damaged HistoryFault `json:"damaged,omitzero"`
	// Unfilled counts its homes with a place that has yet to be given all their volumes.
	Unfilled int `json:"unfilled,omitzero"`
	// BorrowedBytes is what its copies have yet to fetch from the archive that was restored, and Unfetched is about those that fail to.
	BorrowedBytes uint64       `json:"borrowed_bytes,omitzero"`
	Unfetched     HistoryFault `json:"unfetched,omitzero"`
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
	cells := 0
	for _, n := range s.Nodes {
		cells += n.History.Unfilled
	}
	if cells == 0 {
		return ""
	}
	return fmt.Sprintf("a place is not yet known to have all the cold history of %d cells: take no other out of `history` until this ends", cells)
}

func historyBorrowed(s *Status) string {
	var stores []string
	for _, n := range s.Nodes {
		if n.History.BorrowedBytes > 0 {
			stores = append(stores, n.Name)
		}
	}
	if stores == nil {
		return ""
	}
	text := fmt.Sprintf("keep the archive that was restored, since some of its history has yet to be fetched by %s", some(stores))
	if failing, first := s.historyFaults(func(h History) HistoryFault { return h.Unfetched }); failing != nil {
		text += fmt.Sprintf("; of cell %d on %s: %s", first.Cell, failing[0], first.Cause)
	}
	return text
}
