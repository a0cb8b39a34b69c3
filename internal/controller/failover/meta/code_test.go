package meta

import (
	"encoding/hex"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func restored(t *testing.T, snapshot []byte) *State {
	t.Helper()
	s := NewState()
	if err := s.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	return s
}

// The files were written by 37f6551. Cell 0 was forced three times, of which the first lost a write. Then
// site b was evacuated, and a fourth force named store 12.
func TestReleasedForcesAreKeptAndOutlastTheirEvents(t *testing.T) {
	replayed := NewState()
	for line := range strings.FieldsSeq(string(must(os.ReadFile("testdata/37f6551/commands")))) {
		must(replayed.Apply(must(hex.DecodeString(line))))
	}
	s := restored(t, must(os.ReadFile("testdata/37f6551/snapshot")))
	if !reflect.DeepEqual(s, replayed) {
		t.Errorf("the snapshot has the forces %+v, and the log %+v", s.forces[0], replayed.forces[0])
	}
	if again := restored(t, s.Snapshot()); !reflect.DeepEqual(s, again) {
		t.Error("the state differs in the new format")
	}
	s.events = nil
	s = restored(t, s.Snapshot())
	if got := s.GivenUp(0); !slices.Equal(got, []GivenUp{{Force: cell.Force{Epoch: 8}, Reached: 2}}) {
		t.Errorf("given up: %+v", got)
	}
	if r := s.Record(0); !r.Forcing() || s.ForceOf(0, r.Forced).Onto != 12 || !s.Evacuated(1) {
		t.Errorf("the standing force is %+v, and the evacuated sites are %b", s.ForceOf(0, r.Forced), s.settings.Evacuated)
	}
}

func TestForcesThatCameToNothingPushOutNoneThatLostWrites(t *testing.T) {
	s := NewState()
	s.addForce(Force{First: 5, GivesUp: true, Reached: 9})
	s.promoteForce(0, 7)
	for first := range cell.Epoch(2 * maxForces) {
		s.addForce(Force{First: 10 + first})
	}
	if f := restored(t, s.Snapshot()).ForceOf(0, 7); f.Reached != 9 {
		t.Errorf("the force of epoch 7 is %+v", f)
	}
}

func TestAForceWhoseCommandIsLostIsNotTakenForAnEarlierOne(t *testing.T) {
	s := NewState()
	s.addForce(Force{First: 5, Onto: 12})
	s.promoteForce(0, 5)
	if f := s.ForceOf(0, 20); f.Onto != 0 || !f.GivesUp {
		t.Errorf("the force of epoch 20 is %+v", f)
	}
}

func TestAPlacementCanGainAField(t *testing.T) {
	want := Event{Seq: 1, Placement: place.Placement{Home: 10, Standby: 11, Spare: 12}, Note: "after it"}
	later := encode(&want, func(c *codec.Coder, e *Event) {
		codec.Struct(c, &e.Placement, func(c *codec.Coder, p *place.Placement) {
			for _, store := range []cell.NodeID{p.Home, p.Standby, p.Spare, 13} {
				codec.Uint(c, &store)
			}
		})
		codec.String(c, &e.Note)
	})
	got := Event{Seq: 1}
	err := decode(later, &got, func(c *codec.Coder, e *Event) {
		codePlacement(c, &e.Placement)
		codec.String(c, &e.Note)
	}, nil)
	if err != nil || got != want {
		t.Errorf("read %+v, %v", got, err)
	}
}

func TestNoPartOfACommandIsReadable(t *testing.T) {
	whole := (&Command{Settings: NewState().settings.Next(), By: "ann", Force: &Force{First: 3}}).Encode()
	for n := range len(whole) + 1 {
		if Readable(whole[:n]) != (n == len(whole)) {
			t.Fatalf("%d bytes of %d are misjudged", n, len(whole))
		}
	}
}
