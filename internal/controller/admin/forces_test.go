package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// withStuckCells returns a client of a leader that has three stuck cells, and gives answer each change. Without an outcome it hangs up.
func withStuckCells(t *testing.T, answer func(Change) *Outcome) *Client {
	cfg, _ := configtest.New(t, 1, 1)
	status := Status{Member: "a-controller", Leader: "a-controller", Cells: make([]Cell, cell.Count)}
	for id := range status.Cells {
		status.Cells[id] = Cell{Cell: cell.ID(id), Stuck: id < 3}
	}
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var change Change
		if json.NewDecoder(r.Body).Decode(&change) != nil {
			_ = json.NewEncoder(w).Encode(status)
		} else if outcome := answer(change); outcome != nil {
			_ = json.NewEncoder(w).Encode(outcome)
		} else {
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(server.Close)
	return &Client{http: &http.Client{Transport: toServer{server}}, cfg: cfg}
}

func keeping(entry string) *Outcome { return &Outcome{Change: failover.Change{Keeps: entry}} }

func dryRunAll(t *testing.T) string {
	shown, err := withStuckCells(t, func(Change) *Outcome { return keeping("5/3") }).ForceAll(t.Context(), Change{DryRun: true})
	if err != nil {
		t.Fatal(err)
	}
	return shown.Keeps
}

func TestNoCellIsForcedIfOneWouldKeepAnotherEntryThanWasShown(t *testing.T) {
	c := withStuckCells(t, func(change Change) *Outcome {
		if !change.DryRun {
			t.Errorf("cell %d is forced", *change.Cell)
		}
		if *change.Cell == 2 {
			return keeping("5/2")
		}
		return keeping("5/3")
	})
	if _, err := c.ForceAll(t.Context(), Change{Request: failover.Request{Keeps: dryRunAll(t)}}); !HasCode(err, string(failover.CodeUnsafe)) {
		t.Error(err)
	}
}

func TestACellWhoseForceGetsNoAnswerIsNotCalledUnchanged(t *testing.T) {
	c := withStuckCells(t, func(change Change) *Outcome {
		if *change.Cell == 1 && !change.DryRun {
			return nil
		}
		return keeping("5/3")
	})
	made, err := c.ForceAll(t.Context(), Change{Request: failover.Request{Keeps: dryRunAll(t)}})
	if said := fmt.Sprint(made, err); !HasCode(err, CodeUnknown) || errors.Is(err, ErrSomeLeft) || strings.Contains(said, "left out") || !strings.Contains(said, "cell 1, with 1 more") {
		t.Error(said)
	}
}

func TestADryRunThatBreaksOffShowsNothingToKeep(t *testing.T) {
	c := withStuckCells(t, func(change Change) *Outcome {
		if *change.Cell == 1 {
			return nil
		}
		return keeping("5/3")
	})
	if shown, err := c.ForceAll(t.Context(), Change{DryRun: true}); shown != nil || err == nil {
		t.Error(shown, err)
	}
}
