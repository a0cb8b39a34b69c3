package meta

import (
	"errors"
	"reflect"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/version"
)

func TestOfTwoRostersFromOneOnlyTheFirstIsKeptAndNoneOutlastsAFounding(t *testing.T) {
	s, first := NewState(), Roster{2, "a", []byte("first")}
	apply := func(cmd Command) error {
		_, err := s.Apply(cmd.Encode())
		return err
	}
	if err := errors.Join(apply(Command{Version: version.V2}), apply(Command{By: "ana", Note: "apply", Roster: &RosterChange{To: first}})); err != nil {
		t.Fatal(err)
	}
	if err := apply(Command{By: "bo", Note: "apply", Roster: &RosterChange{To: Roster{2, "b", []byte("second")}}}); !errors.Is(err, ErrOvertaken) {
		t.Errorf("the second gave %v", err)
	}
	restored := NewState()
	if err := restored.Restore(s.Snapshot()); err != nil || !reflect.DeepEqual(restored.Roster(), first) {
		t.Errorf("a snapshot has %+v: %v", restored.Roster(), err)
	}
	if actions := restored.Actions(0); len(actions) != 1 || actions[0].By != "ana" {
		t.Errorf("the actions are %+v", actions)
	}
	if restored.Doubt(); restored.Roster().ID != "" {
		t.Error("a seed's roster, which may never have been committed, would be handed to the nodes")
	}
}
