package store

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

func TestAPanicOutsideTheMachineIsAnError(t *testing.T) {
	app := guardApp(cellgate.App{
		AccessHints: kv.AccessHints{Keys: struct{ kv.KeyGuesser }{}},
		Tables:      []cellgate.Table{{Row: func(_, _ []byte) ([]any, error) { panic("a bug") }}},
		Audit: &cellgate.Audit{Summarize: func(_ cellgate.Cell, state kv.Reader) ([]byte, error) {
			return nil, state.Scan([]byte("a"), []byte("z"), func(_, _ []byte) bool { panic("a bug") })
		}},
	})
	if _, err := app.Tables[0].Row(nil, nil); !errors.Is(err, cellgate.ErrMachine) {
		t.Errorf("Row gave %v", err)
	}
	if _, err := app.Audit.Summarize(0, kv.Memory{"k": {1}}); !errors.Is(err, cellgate.ErrMachine) {
		t.Errorf("Summarize gave %v", err)
	}
	if keys := app.AccessHints.Keys.OfCommand(kv.Changes("earlier"), nil); string(keys) != "earlier" {
		t.Errorf("the guesses are %q", keys)
	}
}

func TestAnAuditSeesTimersOnlyIfItAsks(t *testing.T) {
	state := kv.Memory{"k": {1}}
	if err := cellgate.SetTimer(state, cellgate.Stamp{}, 1, []byte("t")); err != nil {
		t.Fatal(err)
	}
	app := guardApp(cellgate.App{Audit: &cellgate.Audit{Summarize: func(_ cellgate.Cell, state kv.Reader) (seen []byte, _ error) {
		err := errors.Join(
			state.Scan(nil, []byte("z"), func(key, _ []byte) bool { seen = append(seen, key...); return true }),
			cellgate.ScanTimers(state, func(_ time.Duration, name []byte) bool { seen = append(seen, name...); return true }))
		return seen, err
	}}})
	if seen, err := app.Audit.Summarize(0, state); string(seen) != "kt" || err != nil {
		t.Errorf("it saw %q, and %v", seen, err)
	}
}
