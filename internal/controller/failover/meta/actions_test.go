package meta

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

func commit(s *State, cmd Command) {
	cmd.Time = time.Unix(1e9, 0)
	must(s.Apply(cmd.Encode()))
}

func act(s *State, by, note string) {
	commit(s, Command{Settings: s.settings.Next(), By: by, Note: note})
}

func TestNoNumberOfMovesPushesAnActionOut(t *testing.T) {
	s := NewState()
	act(s, "ann", "before")
	commit(s, Command{Settings: s.settings.Next(), By: "bo", Note: "finalize", Version: version.V2})
	act(s, "cy", "after")
	for epoch := range cell.Epoch(MaxEvents) {
		commit(s, Command{Steps: []Step{{From: epoch, Records: []cell.Record{{Epoch: epoch + 1, State: cell.Isolated}}}}})
	}
	if e := s.Events(0)[0]; e.Epoch == 0 {
		t.Fatalf("the moves have not pushed out %+v", e)
	}
	again := restored(t, s.Snapshot())
	again.Doubt()
	got := again.Actions(0)
	if len(got) != 3 || got[0].Note != "before" || got[2].By != "cy" || !reflect.DeepEqual(got, s.Actions(0)) || len(s.Actions(got[1].Seq)) != 1 {
		t.Errorf("the actions are %+v", got)
	}
}

func TestActionsAreBoundedAndTheirSnapshotFitsInAMessage(t *testing.T) {
	s := NewState()
	commit(s, Command{Version: version.V2})
	for range MaxEvents + 1 {
		s.logAction(Event{By: strings.Repeat("b", 256), Note: strings.Repeat("n", 400)}, nil)
	}
	commit(s, Command{})
	snapshot := s.Snapshot()
	if got := restored(t, snapshot).Actions(0); len(got) != MaxActions || got[MaxActions-1].Seq != MaxEvents+1 || len(snapshot) > msg.MaxBytes {
		t.Errorf("%d actions are kept, in %d bytes", len(got), len(snapshot))
	}
}

func TestTheFirstVersionListsActionsButWritesNothingNew(t *testing.T) {
	s := NewState()
	act(s, "ann", "hold")
	with := s.Snapshot()
	s.actions = nil
	if len(s.Actions(0)) != 1 || !bytes.Equal(with, s.Snapshot()) || s.Lacks(msg.Tally{Requests: 1}) {
		t.Errorf("the actions are %+v", s.Actions(0))
	}
}

func TestATallyIsOneActionWithTheHighestFigures(t *testing.T) {
	s := NewState()
	commit(s, Command{Version: version.V2})
	tally := func(minute int64, requests, amount uint64) msg.Tally {
		return msg.Tally{Endpoint: "POST /import", From: 60 * minute, Requests: requests, Amount: amount}
	}
	for _, heard := range []msg.Tally{tally(1, 1, 5), tally(1, 3, 9), tally(1, 3, 9), tally(1, 2, 4), tally(2, 1, 0)} {
		commit(s, Command{Tallies: []msg.Tally{heard}})
		s = restored(t, s.Snapshot())
		if s.Lacks(heard) {
			t.Errorf("%+v is still lacking", heard)
		}
	}
	got := s.Actions(0)
	if len(got) != 2 || got[0].Note != "POST /import from 1970-01-01 00:01:00 UTC to that minute's end; requests: at least 3, for an amount of 9" || !s.Lacks(tally(1, 1, 10)) {
		t.Errorf("the actions are %+v", got)
	}
}
