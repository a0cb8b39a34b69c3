package service

import (
	"encoding/json"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/outbox"
	"github.com/ferrowise/cellgate/wallet"
)

func TestTransfersSeenAtTwoMomentsAreNotCalledExact(t *testing.T) {
	summaries := make([]cellgate.Summary, cellgate.Cells)
	set := func(totals wallet.Totals) {
		text, err := json.Marshal(totals)
		if err != nil {
			t.Fatal(err)
		}
		summaries[totals.Cell] = cellgate.Summary{Cell: totals.Cell, JSON: text}
	}
	for id := range summaries {
		set(wallet.Totals{Cell: cellgate.Cell(id)})
	}
	if b := reconcile(summaries); !b.Exact || len(b.Problems) > 0 {
		t.Errorf("empty books are not exact: %+v", b)
	}
	set(wallet.Totals{Cell: 1, TooManyCurrencies: true})
	if reconcile(summaries).Exact {
		t.Error("books whose currencies were not checked are exact")
	}
	credit := wallet.Tally{Count: 1, Sum: wallet.MoneyOf(5)}
	set(wallet.Totals{Cell: 1, Received: map[cellgate.Cell]*wallet.Inflow{0: {Credited: credit, Last: outbox.ID{Epoch: 1, Position: 9}}}})
	if b := reconcile(summaries); b.Exact || b.Figures.(wallet.Books).Skewed != 1 {
		t.Errorf("with a credit whose debit came after the sender was read: %+v", b)
	}
}
