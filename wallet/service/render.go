package service

import (
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet"
)

var viewers = sync.Pool{New: func() any { return new(wallet.Viewer) }}

func render(buf []byte, reply cellgate.Reply) (cellgate.Response, error) {
	viewer := viewers.Get().(*wallet.Viewer)
	defer viewers.Put(viewer)
	r, err := viewer.View(reply.Result)
	if err != nil {
		return cellgate.Response{}, err
	}
	answer := cellgate.Response{Replayed: r.Replayed || reply.Shared && (r.Code == wallet.OK || r.Code.Declined())}
	switch {
	case r.Code == wallet.OK:
		if r.Created {
			answer.Status = http.StatusCreated
		}
		if reply.Await != nil && r.Op == wallet.OpPayment {
			awaitPayment(&answer, r, reply)
		} else if reply.Await != nil {
			renderWait(&answer, r, reply)
		} else if r.Op == wallet.OpTransferStatus && r.Watch != (wallet.Watch{}) {
			renderWatched(&answer, r, reply)
		}
		if r.Op == wallet.OpNameCurrency {
			answer.Problem = namingProblem(reply.Command, r.Currency)
		}
		if answer.Problem == nil && answer.Ask == nil {
			answer.Body = renderResult(buf, reply.Command, r)
		}
	case r.Code == wallet.Invalid:
		// The gateway found it valid, so the store is of another release. That one has not
		// looked for the key, and an earlier attempt may have been applied.
		return answer, fmt.Errorf("the store does not take the command: %s", r.Detail)
	case declines[r.Code] != nil:
		answer.Problem = declines[r.Code]
	default:
		return answer, fmt.Errorf("unknown code %d", r.Code)
	}
	return answer, nil
}

// namingProblem is nil if the default currency has the name that a command gave it.
func namingProblem(command []byte, name string) *cellgate.Problem {
	var c wallet.Command
	_ = c.Decode(command) // The gateway encoded it.
	switch name {
	case c.Currency:
		return nil
	case "":
		return errUndecided
	}
	return declines[wallet.CurrencyMismatch]
}

// jsonText is JSON being written. Each method appends its first argument as it
// is, then a value.
type jsonText []byte

func (b jsonText) raw(s string) jsonText { return append(b, s...) }

func (b jsonText) number(before string, n int64) jsonText {
	return strconv.AppendInt(b.raw(before), n, 10)
}

func (b jsonText) text(before, s string) jsonText {
	b, _ = jsontext.AppendQuote(b.raw(before), s) // It repairs invalid UTF-8, which is its only error.
	return b
}

func (b jsonText) name(before string, s []byte) jsonText {
	b, _ = jsontext.AppendQuote(b.raw(before), s)
	return b
}

// optionalText, optionalNumber and reason append nothing if there is no value.
func (b jsonText) optionalText(before, s string) jsonText {
	if s == "" {
		return b
	}
	return b.text(before, s)
}

func (b jsonText) optionalNumber(before string, n uint64) jsonText {
	if n == 0 {
		return b
	}
	return b.number(before, int64(n))
}

func (b jsonText) reason(code wallet.Code) jsonText {
	if code == wallet.OK {
		return b
	}
	return b.text(`,"reason":`, code.String())
}

// list appends a JSON array.
func list[T any](b jsonText, items []T, item func(jsonText, *T) jsonText) jsonText {
	b = b.raw("[")
	for i := range items {
		if i > 0 {
			b = b.raw(",")
		}
		b = item(b, &items[i])
	}
	return b.raw("]")
}

func renderResult(b jsonText, command []byte, r *wallet.Result) jsonText {
	account, _, key := wallet.Subject(command)
	switch r.Op {
	case wallet.OpOpen, wallet.OpAccount, wallet.OpSetStatus, wallet.OpSetPolicy:
		return renderAccount(b, account, &r.Ledger, r.Op != wallet.OpSetStatus || r.SinceV2)
	case wallet.OpPockets:
		return list(b.raw(`{"pockets":`), r.Pockets, func(b jsonText, l *wallet.Ledger) jsonText { return renderAccount(b, account, l, true) }).raw("}")
	case wallet.OpEntries, wallet.OpSearch:
		return list(b.raw(`{"entries":`), r.Entries, renderEntry).raw("}")
	case wallet.OpTransferStatus:
		to, pocket := wallet.SplitLedger(r.Transfer.To)
		return b.name(`{"key":`, key).text(`,"to":`, to).optionalText(`,"pocket":`, pocket).number(`,"amount":`, r.Transfer.Amount).
			text(`,"status":`, r.Transfer.Status.String()).reason(r.Transfer.Reason).optionalText(`,"reference":`, r.Transfer.Reference).raw("}")
	case wallet.OpKeyStatus, wallet.OpCancel:
		return renderRecorded(b.name(`{"key":`, key), account, key, r).optionalText(`,"pocket":`, r.Pocket).raw("}")
	case wallet.OpPayment, wallet.OpPaymentStatus:
		return renderPayment(b, key, r.Payment)
	case wallet.OpHold, wallet.OpAdjust, wallet.OpRelease, wallet.OpHoldStatus:
		return renderHold(b, &r.Hold)
	case wallet.OpHolds:
		return list(b.raw(`{"holds":`), r.Holds, renderHold).raw("}")
	case wallet.OpStatement:
		b = renderBoundary(b.raw(`{"opening":`), r.Statement.Opening)
		return renderBoundary(b.raw(`,"closing":`), r.Statement.Closing).raw("}")
	case wallet.OpNameCurrency, wallet.OpCurrency:
		return b.text(`{"currency":`, r.Currency).number(`,"pending_cells":`, int64(r.PendingCells)).raw("}")
	case wallet.OpImport:
		b = b.number(`{"opened":`, int64(r.Imported.Opened)).number(`,"existing":`, int64(r.Imported.Existing))
		return list(b.raw(`,"conflicts":`), r.Imported.Conflicts, renderOpening).raw("}")
	default:
		return renderEntry(b, &r.Entry)
	}
}

func renderAccount(b jsonText, id []byte, l *wallet.Ledger, spendable bool) jsonText {
	b = b.name(`{"id":`, id).optionalText(`,"pocket":`, l.Pocket).number(`,"balance":`, l.Balance).number(`,"version":`, int64(l.Version)).
		text(`,"currency":`, l.Currency).text(`,"status":`, l.Status.String()).
		number(`,"held":`, l.Held).number(`,"available":`, l.Available())
	if spendable {
		b = b.number(`,"spendable":`, l.Spendable())
	}
	b = b.optionalNumber(`,"credit_limit":`, uint64(l.Policy.CreditLimit))
	if l.Policy.Limited {
		b = b.number(`,"daily_limit":`, l.Policy.DailyLimit)
	}
	return b.raw("}")
}

func renderRecorded(b jsonText, account, key []byte, r *wallet.Result) jsonText {
	switch {
	case r.Recorded == wallet.KeyCancelled:
		return b.raw(`,"status":"cancelled"`)
	case r.Recorded != wallet.OK:
		return b.text(`,"status":"declined","code":`, r.Recorded.String())
	case r.RecordedOp == wallet.OpHold:
		return renderHold(b.raw(`,"status":"applied","hold":`), &r.Hold)
	case r.RecordedOp == wallet.OpPayment:
		return renderPayment(b.raw(`,"status":"applied","payment":`), key, r.Payment)
	case r.RecordedOp == wallet.OpSetStatus:
		return renderAccount(b.raw(`,"status":"applied","account":`), account, &r.Ledger, r.SinceV2)
	}
	return renderEntry(b.raw(`,"status":"applied","entry":`), &r.Entry)
}

func renderEntry(b jsonText, e *wallet.Entry) jsonText {
	stored, leg := wallet.SplitLeg(e.Key)
	tenant, key := cellgate.SplitKey(stored)
	counterparty, pocket := wallet.SplitLedger(e.Counterparty)
	b = b.number(`{"version":`, int64(e.Version)).text(`,"kind":`, e.Kind.String()).
		number(`,"amount":`, e.Amount).number(`,"balance":`, e.Balance).
		text(`,"key":`, key).text(`,"counterparty":`, counterparty).optionalText(`,"counterparty_pocket":`, pocket).raw(`,"time":"`)
	b = append(time.UnixMicro(e.UnixMicro).UTC().AppendFormat(b, time.RFC3339Nano), '"')
	if e.Detailed() {
		b = renderTerms(b, &e.Terms).optionalNumber(`,"fee_of":`, e.FeeOf).reason(e.Reason)
	}
	return b.optionalNumber(`,"leg":`, uint64(leg)).optionalText(`,"tenant":`, tenant).optionalText(`,"caller":`, e.Caller).raw("}")
}

func renderTerms(b jsonText, t *wallet.Terms) jsonText {
	_, hold := cellgate.SplitKey(t.Hold)
	b = b.optionalText(`,"reference":`, t.Reference).optionalText(`,"hold":`, hold).optionalNumber(`,"refund_of":`, t.RefundOf).
		optionalNumber(`,"to_amount":`, uint64(t.ToAmount))
	if t.Override {
		b = b.raw(`,"override":true`)
	}
	if t.Force {
		b = b.raw(`,"force":true`)
	}
	if t.Partial {
		b = b.raw(`,"partial":true`)
	}
	if t.Fee != (wallet.Fee{}) {
		b = b.text(`,"fee":{"to":`, t.Fee.To).number(`,"amount":`, t.Fee.Amount).raw("}")
	}
	return b
}

func renderHold(b jsonText, h *wallet.Hold) jsonText {
	tenant, key := cellgate.SplitKey(h.Key)
	return b.text(`{"key":`, key).number(`,"amount":`, h.Amount).number(`,"captured":`, h.Captured).
		text(`,"status":`, h.Status.String()).number(`,"seconds_left":`, h.SecondsLeft).optionalText(`,"reference":`, h.Reference).
		optionalText(`,"tenant":`, tenant).raw("}")
}

func renderBoundary(b jsonText, at wallet.Boundary) jsonText {
	return b.number(`{"version":`, int64(at.Version)).number(`,"balance":`, at.Balance).raw("}")
}

func renderOpening(b jsonText, o *wallet.Opening) jsonText {
	return b.text(`{"id":`, o.ID).number(`,"balance":`, o.Balance).optionalText(`,"currency":`, o.Currency).raw("}")
}
