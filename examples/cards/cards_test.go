package main

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/appkit"
	"github.com/ferrowise/cellgate/kv"
)

// request is for the card "x", and its hold "x".
type request struct {
	cellgate.Request
	key, body string
}

func (request) Path(string) string             { return "x" }
func (request) Caller() cellgate.Caller        { return cellgate.Caller{} }
func (r request) Header(string) ([]byte, bool) { return []byte(r.key), true }
func (r request) JSON(v any)                   { _ = json.Unmarshal([]byte(r.body), v) }

// step is a write at an age of its cell.
type step struct {
	age            time.Duration
	op, body, want string
}

// play fires no timer unless a write asks for it. Before each step the wall clock gains tick.
func play(t *testing.T, tick time.Duration, steps ...step) {
	dropTimer := func(tx *appkit.Tx, _ struct{}) (bool, error) { return tx.CancelTimer("x"), nil }
	app := appkit.New("cards", append(operations(), appkit.Write("drop_timer", "/v1/cards/{id}/drop", dropTimer))...)
	state := kv.Memory{}
	machine, err := app.Open(cellgate.CellOf("x"), state)
	if err != nil {
		t.Fatal(err)
	}
	endpoints := map[string]cellgate.Endpoint{}
	for _, e := range app.Endpoints {
		endpoints[e.Name] = e
	}
	at := cellgate.Stamp{Mark: cellgate.Mark{Epoch: 1}}
	reserved := []step{{0, "fund", `{"amount":10}`, `"available":10`}, {0, "reserve", `{"merchant":"m","amount":7,"seconds":1}`, `"open"`}}
	for _, step := range append(reserved, steps...) {
		at.Mark.Position++
		at.Age, at.UnixMicro = step.age, at.UnixMicro+tick.Microseconds()
		command := endpoints[step.op].Parse(request{key: at.Mark.String(), body: step.body})
		result, err := machine.Execute(state, at, command.Body)
		if late, ok := errors.AsType[cellgate.Unfired](err); ok {
			if err := machine.(cellgate.TimedMachine).Fire(state, at, late[0].Due, late[0].Name); err != nil {
				t.Fatal(err)
			}
			result, err = machine.Execute(state, at, command.Body)
		}
		if err != nil || !strings.Contains(string(result), step.want) {
			t.Fatalf("%s gave %q, %v; want %s", step.op, result, err, step.want)
		}
	}
}

func TestOnlyAHoldWithoutATimerEndsByTheWallClock(t *testing.T) {
	play(t, time.Hour,
		step{0, "expire", `{}`, `"reserved":7`},
		step{0, "drop_timer", `{}`, `true`},
		step{0, "capture", `{"amount":7}`, `hold_not_open`},
		step{0, "expire", `{}`, `"available":10,"reserved":0`})
}

func TestAHoldWhoseTimerIsLateCannotBeCaptured(t *testing.T) {
	play(t, 0, step{2 * time.Second, "capture", `{"amount":7}`, `hold_not_open`})
}

func TestAHoldStaysExpiredThoughAMoveTakesTheAgeBack(t *testing.T) {
	play(t, 0,
		step{2 * time.Second, "void", `{}`, `hold_not_open`},
		step{0, "capture", `{"amount":7}`, `hold_not_open`})
}
