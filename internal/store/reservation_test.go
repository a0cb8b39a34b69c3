package store

import (
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

func TestAReservationThatCannotBeReadStopsNoStart(t *testing.T) {
	s := &store{node: &node.Node{Log: slog.New(slog.DiscardHandler)}}
	s.node.Self.DataDir, s.controlPlane.heartbeater = t.TempDir(), new(replica.Heartbeater)
	if err := os.Symlink(reservationFile, s.reservationPath()); err != nil { // Every read of it fails.
		t.Fatal(err)
	}
	if err := s.loadReservation(); err != nil {
		t.Errorf("beside a whole log: %v", err)
	}
	if err := s.becomeBlank(true); err != nil {
		t.Errorf("beside a damaged log: %v", err)
	}
	if r, err := readReservation(s.reservationPath()); err != nil || r.Vouched {
		t.Errorf("the file is left as %+v, %v", r, err)
	}
}

func TestBeatsTellOfADamagedLogInEachLifeUntilTheStoreIsVouchedFor(t *testing.T) {
	n := runningStore(t, 2).node
	s := &store{node: n}
	expect := func(when string, err error, want bool) {
		t.Helper()
		var beat *msg.Beat
		s.controlPlane.vitals = func() replica.Vitals { return replica.Vitals{} }
		s.controlPlane.connected = func(cell.NodeID) bool { return true }
		s.controlPlane.heartbeater = replica.NewHeartbeater(cell.Proc{Store: n.Self.ID}, n.Config().Topology(), s.controlPlane.record, func(_ msg.Addr, m msg.Message) { beat, _ = m.(*msg.Beat) })
		if err := errors.Join(err, s.loadReservation()); err != nil {
			t.Fatal(err)
		}
		if s.controlPlane.beat(); beat.LogDamaged != want {
			t.Errorf("%s, the beat has LogDamaged %v", when, beat.LogDamaged)
		}
	}
	expect("with an empty log", s.becomeBlank(false), false)
	expect("with a damaged log", s.becomeBlank(true), true)
	expect("after a reservation", s.saveReservation(msg.SavedReservation{Reservation: msg.Reservation{Epoch: 9}}), true)
	expect("with the reservation damaged", os.WriteFile(s.reservationPath(), make([]byte, 12), 0o600), true)
	expect("with the reservation gone", os.Remove(s.reservationPath()), true)
	expect("once vouched for", s.saveReservation(msg.SavedReservation{Vouched: true}), false)
	expect("with an empty log again", s.becomeBlank(false), false)
}
