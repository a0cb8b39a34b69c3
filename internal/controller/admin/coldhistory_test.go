package admin

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestARestoredArchiveStaysUntilTheStoresSayThatItCanGo(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*Status)
		stays  bool
	}{
		"all have fetched":     {func(*Status) {}, false},
		"one has not":          {func(s *Status) { s.Nodes[2].History.BorrowedBytes = 1 }, true},
		"the leader is new":    {func(s *Status) { s.Nodes[2].Reporting = 0 }, true},
		"the spare is down":    {func(s *Status) { s.Nodes[2].Reporting, s.Stores[2].Alive = 0, false }, false},
		"the pair has no copy": {func(s *Status) { s.Cells[0].Copies = s.Cells[0].Copies[2:] }, true},
	} {
		s := soundStatus()
		s.Nodes = nil
		for _, store := range s.Stores {
			s.Nodes = append(s.Nodes, Node{Name: store.Name, Role: cell.RoleStore, Configured: 1, Reporting: 1})
		}
		if test.change(s); (historyBorrowed(s) != "") != test.stays {
			t.Errorf("%s: it finds %q", name, historyBorrowed(s))
		}
	}
}

func TestNoPlaceLeavesWithoutProofOrConsent(t *testing.T) {
	t.Parallel()
	spec := configtest.Spec(1, 1)
	spec.PlainHTTP, spec.History = true, &config.History{Local: time.Hour, At: []string{"file:///old", "file:///new"}, MultiSite: true}
	cfg, _ := configtest.From(t, spec)
	spec.History.At = spec.History.At[1:]
	if _, err := PlanInit(t.Context(), spec, cfg.KeyDir, config.Changes{Unchecked: true}); !errors.Is(err, ErrTooSoon) {
		t.Errorf("with no member up, it gives %v", err)
	}
	if _, err := PlanInit(t.Context(), spec, cfg.KeyDir, config.Changes{AcceptLoss: true}); err != nil {
		t.Errorf("with consent, it gives %v", err)
	}
	next, err := config.NewPlan(spec, cfg.KeyDir, config.Changes{})
	if err != nil {
		t.Fatal(err)
	}
	if soundStatus().CheckPlaces(cfg, next.Cluster) == nil {
		t.Error("a leader on 068a7675, which reports no proof, lets it leave")
	}
}
