package service

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet"
)

func render(buf []byte, reply cellgate.Reply) (cellgate.Response, error) {
	var r wallet.Result
	if err := r.Decode(reply.Result); err != nil {
		return cellgate.Response{}, err
	}
	answer := cellgate.Response{Replayed: r.Replayed || reply.Shared && (r.Code == wallet.OK || r.Code.Declined())}
	switch {
	case r.Code == wallet.OK:
		if r.Created {
			answer.Status = http.StatusCreated
		}
		answer.Body = renderResult(buf, reply.Command, &r)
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
	account, key := wallet.Subject(command)
	switch r.Op {
	case wallet.OpOpen, wallet.OpAccount:
		return b.name(`{"id":`, account).number(`,"balance":`, r.Balance).number(`,"version":`, int64(r.Version)).raw("}")
	case wallet.OpEntries:
		return list(b.raw(`{"entries":`), r.Entries, renderEntry).raw("}")
	case wallet.OpTransferStatus:
		return b.name(`{"key":`, key).text(`,"to":`, r.Transfer.To).number(`,"amount":`, r.Transfer.Amount).
			text(`,"status":`, r.Transfer.Status.String()).raw("}")
	case wallet.OpKeyStatus, wallet.OpCancel:
		return renderRecorded(b.name(`{"key":`, key), r).raw("}")
	case wallet.OpImport:
		b = b.number(`{"opened":`, int64(r.Imported.Opened)).number(`,"existing":`, int64(r.Imported.Existing))
		return list(b.raw(`,"conflicts":`), r.Imported.Conflicts, renderOpening).raw("}")
	default:
		return renderEntry(b, &r.Entry)
	}
}

func renderRecorded(b jsonText, r *wallet.Result) jsonText {
	switch r.Recorded {
	case wallet.OK:
		return renderEntry(b.raw(`,"status":"applied","entry":`), &r.Entry)
	case wallet.KeyCancelled:
		return b.raw(`,"status":"cancelled"`)
	default:
		return b.text(`,"status":"declined","code":`, r.Recorded.String())
	}
}

func renderEntry(b jsonText, e *wallet.Entry) jsonText {
	b = b.number(`{"version":`, int64(e.Version)).text(`,"kind":`, e.Kind.String()).
		number(`,"amount":`, e.Amount).number(`,"balance":`, e.Balance).
		text(`,"key":`, e.Key).text(`,"counterparty":`, e.Counterparty).raw(`,"time":"`)
	return append(time.UnixMicro(e.UnixMicro).UTC().AppendFormat(b, time.RFC3339Nano), `"}`...)
}

func renderOpening(b jsonText, o *wallet.Opening) jsonText {
	return b.text(`{"id":`, o.ID).number(`,"balance":`, o.Balance).raw("}")
}
