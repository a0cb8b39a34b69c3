package sim

import (
	"time"

	"github.com/ferrowise/cellgate/wallet"
)

// WithSales, added to any seed that plays the usual script, has bursts of transfers from one cell to another's
// accounts. The usual load never has enough pending for a payee to get a lane.
const WithSales = 10 * WithConsumers

// LaneBatches is the name under which a Result counts those of lanes above 0.
const LaneBatches = "batch in a payee's lane"

// saleTransfers is enough for two payees to get lanes.
const saleTransfers = 150

// startSales keeps to two cells, so that their lanes change owners.
func (w *world) startSales() {
	if !w.withSales {
		return
	}
	from := w.rand.IntN(w.cells)
	payer, payees := w.accountNames[from][0], w.accountNames[(from+1)%w.cells]
	left := 8
	w.repeat(2*time.Second, func() bool {
		w.sell(payer, pick(w, payees...), payees)
		left--
		return left > 0 && !w.clients.stopped
	})
}

// sell pays mostly the merchant, which may not be open yet, and otherwise any of its cell's accounts.
func (w *world) sell(payer, merchant string, payees []string) {
	send := func(after time.Duration, c wallet.Command) {
		w.after(after, func() {
			if !w.clients.stopped {
				w.submit(w.newOrder(c), pick(w, w.gateways...))
			}
		})
	}
	send(0, wallet.Command{Op: wallet.OpDeposit, Account: payer, Amount: 4 * saleTransfers})
	length := pick(w, 20*time.Millisecond, 300*time.Millisecond)
	for range saleTransfers {
		to := pick(w, merchant, merchant, pick(w, payees...))
		send(200*time.Millisecond+w.upTo(length), wallet.Command{Op: wallet.OpTransfer, Account: payer, To: to, Amount: 1 + w.rand.Int64N(3)})
	}
}
