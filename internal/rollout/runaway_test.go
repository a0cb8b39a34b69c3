package rollout

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// amended is the model, with a change to each status. That change holds the model's lock.
type amended struct {
	*model
	amend func(*admin.Status)
}

func (a amended) Status(ctx context.Context) (*admin.Status, error) {
	s, err := a.model.Status(ctx)
	if err != nil {
		return nil, err
	}
	a.change(func() { a.amend(s) })
	s.Findings = s.Diagnose()
	return s, nil
}

// At the first version a store tells the members of no verdict. They see only that it restarts itself, once.
func TestARolloutAtTheFirstVersionStopsAtACallThatRunsAway(t *testing.T) {
	if knownbug.Shows(t, `the rollout ended with <nil>`) {
		return
	}
	onModel(t, func(m *model) {
		const canary = "store-a1"
		o, ranAway := m.options(runsAway, oldProgram), false
		o.Cluster = amended{m, func(s *admin.Status) {
			s.Version, s.Quarantine = version.V1, admin.Quarantine{}
			if !ranAway && m.program[canary] == runsAway && time.Since(m.backAt[canary]) > 3*time.Second {
				ranAway, m.backAt[canary] = true, time.Now().Add(2*time.Second)
			}
		}}
		err := run(m.Context(), o)
		if !ranAway {
			m.Fatal("the canary has not restarted itself, which is the case to be tested")
		} else if !strings.Contains(fmt.Sprint(err), "has been undone") {
			m.Fatalf("the rollout ended with %v", err)
		}
		m.isAllOn(oldProgram, o)
	})
}

// The cell stays closed until its quarantine is lifted, which is safe only once no store has the bad program.
func TestARolloutIsUndoneThoughACellsOpenIsQuarantined(t *testing.T) {
	if knownbug.Shows(t, `the undo has not ended in five minutes`) {
		return
	}
	onModel(t, func(m *model) {
		const program, victim = "loops as one cell opens", cell.ID(1)
		o, home, barred := m.options(program, oldProgram), m.wanted[victim].Home, false
		o.Cluster = amended{m, func(s *admin.Status) {
			if barred = barred || m.program[home] == program && m.storeUp(home); barred {
				s.Quarantine.Calls = []admin.QuarantinedCall{{ID: 1, Cell: victim, Kind: "open", Store: home, Cause: "hung"}}
				c := &s.Cells[victim]
				c.State, c.Closed, c.Settled, c.Protected = cell.Isolated, true, false, false
			}
		}}
		ctx, cancel := context.WithTimeout(m.Context(), 5*time.Minute)
		defer cancel()
		if err := Run(ctx, o); ctx.Err() != nil && barred {
			m.Fatal("the undo has not ended in five minutes")
		} else if !strings.Contains(fmt.Sprint(err), "has been undone") {
			m.Fatalf("the rollout ended with %v", err)
		}
		m.isAllOn(oldProgram, o)
	})
}
