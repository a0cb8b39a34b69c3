package demo

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// viewer interrupts the demo when it reads a cue.
type viewer struct {
	strings.Builder
	cue       string
	interrupt func()
}

func (v *viewer) WriteString(text string) (int, error) {
	if strings.Contains(text, v.cue) {
		v.interrupt()
	}
	return v.Builder.WriteString(text)
}

func TestInterruptedDuringTheCutLeavesNothing(t *testing.T) {
	program, temp := labtest.Binary(t), t.TempDir()
	labtest.Reserve(t)
	t.Setenv("TMPDIR", temp)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	out := &viewer{cue: "Each move raises", interrupt: cancel}

	if err := Run(ctx, Options{Site: "c", Out: out, Binary: program}); !errors.Is(err, context.Canceled) {
		t.Fatalf("Run returned %v after:\n%s", err, out)
	}
	for _, state := range moveOrder {
		if !strings.Contains(out.String(), "\n  "+state.String()) {
			t.Errorf("the timeline has no row for %s:\n%s", state, out)
		}
	}
	if strings.Contains(out.String(), "\x1b") {
		t.Error("plain output has an escape sequence")
	}
	if left, err := os.ReadDir(temp); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}

func TestPassageCountsEachMovedCellOnce(t *testing.T) {
	var events []admin.Event
	add := func(id cell.ID, state cell.State) {
		events = append(events, admin.Event{Cell: &id, State: state, Time: time.Unix(int64(len(events)), 0)})
	}
	add(1, cell.Serving) // a new spare
	add(2, cell.Isolated)
	add(3, cell.Isolated)
	add(2, cell.Serving)
	add(3, cell.Serving)
	add(2, cell.Serving) // a new spare
	if got, want := passageOf(cell.Serving, events), (passage{2, time.Unix(3, 0), time.Unix(4, 0)}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
