package verify

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/wallet"
)

func TestTransfersSeenAtTwoMomentsAreNotCalledExact(t *testing.T) {
	totals := make([]wallet.Totals, cell.Count)
	for id := range totals {
		totals[id].Cell = cell.ID(id)
	}
	var r Result
	if r.count(totals); !r.Exact {
		t.Errorf("empty books are not exact: %+v", r)
	}
	credit := wallet.Tally{Count: 1, Sum: wallet.MoneyOf(5)}
	totals[1].Received = map[cell.ID]*wallet.Inflow{0: {Credited: credit, Last: cell.Mark{Epoch: 1, Position: 9}}}
	if r.count(totals); r.Exact || r.Books.Skewed != 1 {
		t.Errorf("with a credit whose debit came after the sender was read: %+v", r)
	}
}
