package service

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet"
)

// renderWait has a write's answer wait, and adds what it waited for. If that did not come, as
// when time ran out, the write itself is no less applied.
//
// A watched transfer waits at its payee's cell. Unless that says that it has paid, the rest of the wait is at the payer's.
func renderWait(answer *cellgate.Response, r *wallet.Result, reply cellgate.Reply) {
	later, came := decodeOK(reply.Awaited)
	if r.Op != wallet.OpTransfer {
		answer.Provisional = true
		if came {
			r.Currency, r.PendingCells = later.Currency, later.PendingCells
		}
		return
	}
	status := wallet.Pending
	switch told, _ := decodeOK(reply.Told); {
	case told.Transfer.Status == wallet.Completed:
		status = wallet.Completed
	case came:
		status = later.Transfer.Status
	case r.Watch != wallet.Watch{} && !reply.Asked:
		answer.Ask = askPayee(r.Entry.Counterparty, r.Watch, true)
	default:
		answer.Provisional = true
	}
	answer.Headers = []cellgate.Header{{Name: headerTransfer, Value: status.String()}}
}

// renderWatched completes the status of a watched transfer that its payer's cell has pending.
func renderWatched(answer *cellgate.Response, r *wallet.Result, reply cellgate.Reply) {
	switch told, came := decodeOK(reply.Told); {
	case !reply.Asked:
		answer.Ask = askPayee(r.Transfer.To, r.Watch, false)
		fallthrough
	case !came:
		answer.Problem = errPayeeSilent // [silence-refuses]
	case told.Transfer.Status == wallet.Completed:
		r.Transfer.Status = wallet.Completed
	}
}

func askPayee(payee string, w wallet.Watch, wait bool) *cellgate.Question {
	payee, _ = wallet.SplitLedger(payee)
	return &cellgate.Question{ID: payee, Body: (&wallet.Command{Op: wallet.OpArrival, Account: payee, Watch: w, Wait: wait}).Encode(nil)}
}

// decodeOK gives the zero Result, and false, for one that did not come or is an error.
func decodeOK(result []byte) (r wallet.Result, ok bool) {
	if len(result) == 0 || r.Decode(result) != nil || r.Code != wallet.OK {
		return wallet.Result{}, false
	}
	return r, true
}
