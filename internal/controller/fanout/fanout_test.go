package fanout

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestConfirmationsAreNotAnswered(t *testing.T) {
	var s Set
	expect := func(what string, sum uint64, wantLevel, wantTables int) {
		t.Helper()
		s.Subscribe(0, msg.To(cell.FirstGuest), &msg.Subscribe{Sum: sum})
		if level, differing := s.Due(); len(level) != wantLevel || len(differing) != wantTables {
			t.Errorf("%s got %d empty answers and %d tables, want %d and %d", what, len(level), len(differing), wantLevel, wantTables)
		}
	}
	s.Push(0, 10)
	expect("a newcomer", 5, 0, 1)
	s.Push(0, 11)
	s.Push(0, 12)
	expect("confirming the first of two pushes", 11, 0, 0)
	expect("a gateway that missed the second", 11, 0, 1)
	expect("confirming the table", 12, 0, 0)
	expect("renewing", 12, 1, 0)
}

func TestOnlyConnectedGatewaysThatAskAreCounted(t *testing.T) {
	var s Set
	for i, count := range []int{1, 1, 0, 1 << 20} {
		s.Subscribe(0, msg.To(cell.FirstGuest+cell.NodeID(i)), &msg.Subscribe{Gateways: msg.RouteCoverage{Count: count}})
	}
	s.Expire(0, func(id cell.NodeID) bool { return id != cell.FirstGuest })
	if got := s.RouteCoverage(); got.Count != 2 || got.Current != 2 {
		t.Errorf("counted %+v, want 2 of 2", got)
	}
	if told := s.Push(0, 1); len(told) != 3 {
		t.Errorf("pushed to %v, want all three that are connected", told)
	}
}
