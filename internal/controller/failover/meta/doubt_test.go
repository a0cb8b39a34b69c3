package meta

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestAThinFoundingIsRememberedUntilEveryCellHasLeapt(t *testing.T) {
	const paired, restarted = 7, 8
	founded, s := NewState(), NewState()
	founded.records[0] = cell.Record{Epoch: 5, State: cell.Serving, Home: cell.Proc{Store: cell.FirstStore, Boot: paired}}
	founded.Doubt(true)
	if err := s.Restore(founded.Snapshot()); err != nil {
		t.Fatal(err)
	}
	s.Doubt(false)
	if s.MayHaveForgotten(paired) || !s.MayHaveForgotten(restarted) {
		t.Errorf("after a snapshot and another founding, it trusts %v", s.seedBoots)
	}
	s.unconfirmed[0] = false
	s.Doubt(false)
	if s.MayHaveForgotten(restarted) {
		t.Error("a founding after the leap is taken for thin")
	}
}
