package caller

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

const (
	signed    = "Cellgate-Cell: 7\r\ncellgate-epoch: 5\r\nCellgate-Site: a\r\n"
	entryJSON = `{"version":3,"kind":"deposit","amount":5,"balance":9,"key":"k\"","counterparty":null,"time":"t","more":[{"a":1}]}`
)

func wire(status int, headers, body string) string {
	return fmt.Sprintf("HTTP/1.1 %d X\r\n%sContent-Length: %d\r\n\r\n%s", status, headers, len(body), body)
}

func TestAnswers(t *testing.T) {
	chunked := fmt.Sprintf("HTTP/1.1 200 OK\r\n%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", signed, len(entryJSON), entryJSON)
	for text, want := range map[string]history.Code{
		wire(200, signed, entryJSON): history.OK,
		chunked:                      history.OK,
		wire(422, signed, ` { "detail" : "code", "code" : "key_reused" } `): history.KeyReused,
		wire(503, "", `{"code":"overloaded"}`):                              history.Overloaded,
		wire(504, "", `{"code":"overloaded"}`):                              history.Garbled,
		wire(200, "", entryJSON):                                            history.Garbled,
		wire(200, signed, entryJSON[:30]):                                   history.Garbled,
		wire(200, signed, `{"version":1.5}`):                                history.Garbled,
	} {
		var r Response
		in := strings.NewReader(text)
		err := r.read(iotest.OneByteReader(in))
		a := r.Answer(history.Deposit)
		if err != nil || r.Last || in.Len() > 0 || a.Code != want || want == history.OK && (a.Version != 3 || a.Balance != 9 || a.Epoch != 5) {
			t.Errorf("%q gave %+v, %v; want code %s", text, a, err, want)
		}
	}
}

func FuzzResponse(f *testing.F) {
	f.Add([]byte(wire(200, signed, `{"entries":[`+entryJSON+`]}`)))
	f.Add([]byte(wire(422, signed, `{"code":"key_reused"}`)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r Response
		if err := r.read(bytes.NewReader(data)); err != nil {
			return
		}
		r.Answer(history.ReadPage)
		r.Answer(history.Deposit)
		if r.EachEntry("", nil, func(history.Entry) {}) == nil && !json.Valid(r.Body) {
			t.Errorf("invalid JSON %q was accepted", r.Body)
		}
	})
}

func BenchmarkPage(b *testing.B) {
	const entry = `{"version":1234,"kind":"transfer_out","amount":-512,"balance":1049231,"key":"00000004d2c1f09a77e3b5c8d0a1f2e3",` +
		`"counterparty":"user-123456","time":"2025-06-01T12:00:00.123456Z"}`
	r := Response{Status: 200, Epoch: 1, Site: []byte("a"), Body: []byte(`{"entries":[` + strings.Repeat(entry+",", history.PageSize-1) + entry + `]}`)}
	for b.Loop() {
		if a := r.Answer(history.ReadPage); a.Code != history.OK {
			b.Fatal(a.Code)
		}
	}
}
