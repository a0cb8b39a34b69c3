package main

import (
	"encoding/json"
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
func (r request) Header(string) ([]byte, bool) { return []byte(r.key), true }
func (r request) JSON(v any)                   { _ = json.Unmarshal([]byte(r.body), v) }

func TestOnlyAHoldWithoutATimerEndsByTheWallClock(t *testing.T) {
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
	for _, step := range []struct{ op, body, want string }{
		{"fund", `{"amount":10}`, `"available":10`},
		{"reserve", `{"merchant":"m","amount":7,"seconds":1}`, `"open"`},
		{"expire", `{}`, `"reserved":7`},
		{"drop_timer", `{}`, `true`},
		{"capture", `{"amount":7}`, `hold_not_open`},
		{"expire", `{}`, `"available":10,"reserved":0`},
	} {
		at.Mark.Position++
		at.UnixMicro += time.Hour.Microseconds()
		command := endpoints[step.op].Parse(request{key: at.Mark.String(), body: step.body})
		result, err := machine.Execute(state, at, command.Body)
		if err != nil || !strings.Contains(string(result), step.want) {
			t.Fatalf("%s gave %q, %v; want %s", step.op, result, err, step.want)
		}
	}
}
