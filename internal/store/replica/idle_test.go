package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// idleCell serves on a and b, with c as its spare, and has had no request for two seconds.
func idleCell(t *testing.T) *script {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve spare=c\ntell a b c d\nrun 200ms\nwrite a x\nrun 2s")
	return s
}

func TestAnIdleCellIsProbedLess(t *testing.T) {
	s, appends := idleCell(t), map[string]int{}
	for range time.Second / time.Millisecond {
		s.run(time.Millisecond)
		for _, f := range s.flying {
			if _, ok := f.m.(*msg.Append); ok && f.at == s.now+oneWay {
				appends[f.to.name]++
			}
		}
	}
	if appends["b"] != 10 || appends["c"] != 5 {
		t.Errorf("in a second the standby had %d probes and the spare %d, want 10 and 5", appends["b"], appends["c"])
	}
	if h := s.named("a").report.Home; !h.Standby.Current || !h.Spare.Current {
		t.Errorf("the followers do not both count as current: %+v", h)
	}
}

func TestAnIdleCellKeepsItsLease(t *testing.T) {
	for phase := time.Duration(0); phase < 200*time.Millisecond; phase += 7 * time.Millisecond {
		for _, together := range []bool{false, true} {
			s := idleCell(t)
			if together {
				s.named("a").group.PulseTogether(true)
			}
			s.run(phase)
			for i := range 300 {
				if got := s.play(t, "read a\nrun 1ms"); !strings.Contains(got, "done x") {
					t.Fatalf("after %v, read %d waited: %q", phase, i, got)
				}
			}
		}
	}
}

func TestAnEmptyCopyStillAnswersWhatItParks(t *testing.T) {
	if got := idleCell(t).play(t, "read d epoch=99\nrun 1100ms"); !strings.Contains(got, "behind") {
		t.Errorf("got %q, want the read refused as ahead of the store", got)
	}
}

func TestAGroupSaysWhichCellsAwaitTheDisk(t *testing.T) {
	s := idleCell(t)
	awaits := func(id cell.ID) bool {
		return s.named("b").group.AwaitsDisk(func(other cell.ID) bool { return other == id })
	}
	if s.play(t, "stall b\nisolate\ntell b\nrun 5ms"); !awaits(theCell) || awaits(theCell+1) {
		t.Error("only the cell whose record is being saved should be waiting")
	}
	if s.play(t, "unstall b\nrun 5ms"); awaits(theCell) {
		t.Error("the cell is still waiting after the sync")
	}
}

func TestASyncIsNeededOnlyOnceACallerWaitsForIt(t *testing.T) {
	s := idleCell(t)
	needs := func() (stores string) {
		for _, store := range s.stores {
			if store.group.NeedsSync() {
				stores += store.name
			}
		}
		return stores
	}
	for _, step := range []struct{ play, want string }{
		{"stall a\nstall b\nstall c\nwrite a y\nrun 1ms", ""},
		{"run 15ms", "b"},
		{"unstall b\nrun 200ms", "a"},
		{"unstall a\nrun 1ms", ""},
		{"isolate\ntell c\nrun 1ms", "c"},
	} {
		if s.play(t, step.play); needs() != step.want {
			t.Errorf("after %q, the stores %q need a sync, want %q", step.play, needs(), step.want)
		}
	}
}
