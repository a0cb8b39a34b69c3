package store

import (
	"log/slog"
	"os"
	"testing"

	"github.com/ferrowise/cellgate/internal/node"
)

func TestAReservationThatCannotBeReadStopsNoStart(t *testing.T) {
	s := &store{node: &node.Node{Log: slog.New(slog.DiscardHandler)}}
	s.node.Self.DataDir = t.TempDir()
	if err := os.Symlink(reservationFile, s.reservationPath()); err != nil { // Every read of it fails.
		t.Fatal(err)
	}
	if err := s.loadReservation(); err != nil {
		t.Errorf("beside a whole log: %v", err)
	}
	if err := s.becomeBlank(); err != nil {
		t.Errorf("beside a damaged log: %v", err)
	}
	if r, err := readReservation(s.reservationPath()); err != nil || r.Vouched {
		t.Errorf("the file is left as %+v, %v", r, err)
	}
}
