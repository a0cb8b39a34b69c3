package wallet

import (
	"maps"
	"testing"
)

func TestALostAccountIsWorkedOutFromItsOtherRows(t *testing.T) {
	inRandomTrades(t, func(t *testing.T, tr *trade, restored market, used map[string]int) {
		restored.settle()
		for _, id := range tr.ids {
			was := restored.account(id)
			if was.Version < 2 {
				continue
			}
			h, key := restored.homes[(&Command{Account: id}).CellIn(nil)], accountKey(nil, id)
			if h.audit().InDoubt != (Money{}) {
				used["doubt"]++
			}
			state := maps.Clone(h.applied)
			delete(state, string(key))
			row, err := versions{}.Recount(state, key)
			must(t, err)
			equal(t, row, h.applied[string(key)])

			delete(state, string(ledgerKey(nil, id, 1+tr.Uint64N(was.Version-1))))
			if _, err := (versions{}).Recount(state, key); err == nil {
				t.Error("a ledger with a gap was counted")
			}
		}
	}, "doubt")
}
