package gateway

import (
	"bufio"
	"bytes"
	"encoding/json"
	"testing"

	"github.com/valyala/fasthttp"

	"github.com/ferrowise/cellgate/wallet"
)

// FuzzParse checks that any request is refused in valid JSON, or becomes a
// command that a store would accept and that encoding/json reads the same way.
func FuzzParse(f *testing.F) {
	f.Add("GET /v1/accounts/%2E%2E/entries?limit=5&before=9", "Cellgate-Epoch: 7", "")
	f.Add("GET /v1/accounts/a/transfers/%2F", "Cellgate-Timeout-Ms: 9", "")
	f.Add("PUT /v1/accounts/a", key, "{}")
	f.Add(deposit, key, five)
	f.Add(deposit, key+"\r\nIf-Match: \"3\"\r\nCellgate-Account: %61da", five)
	f.Add("POST /v1/accounts/a/keys/%2F/cancel", "Cellgate-Key: /", "")
	f.Add("POST /v1/accounts/a/transfers", key, `{"to":"b\u00e9","amount":5}`)
	f.Add("POST /v1/admin/import", key, `{"accounts":[{"id":"a","balance":5}]}`)
	f.Fuzz(func(t *testing.T, line, header, body string) {
		var req fasthttp.Request
		if req.Header.Read(bufio.NewReader(bytes.NewBufferString(line+" HTTP/1.1\r\nHost: x\r\n"+header+"\r\n\r\n"))) != nil {
			return
		}
		r := newRequest(walletAPI, req.Header.RequestURI(), []byte(body))
		defer r.release()
		e := walletAPI.find(&r.path, req.Header.Method())
		if e == nil || !e.needsCell() || r.headers.read(&req.Header, new(requestIDs)) != nil {
			return
		}
		sent, _, p := r.parse(e, nil)
		if p != nil {
			var a answer
			if p.write(&a); p.Status != 400 || !json.Valid(a.body) {
				t.Fatalf("refused with %d %s", p.Status, a.body)
			}
			return
		}
		var cmd wallet.Command
		if err := cmd.Decode(sent.Body); err != nil || cmd.Validate() != nil || cmd.Cell() != sent.Cell || !bytes.Equal(cmd.Encode(nil), sent.Body) {
			t.Fatalf("%q reaches cell %d as %+v (%v)", sent.Body, sent.Cell, cmd, err)
		}
		if sent.Timeout <= 0 || sent.Timeout > maxTimeout {
			t.Fatalf("the timeout is %v", sent.Timeout)
		}
		var second wallet.Command
		if cmd.Op.Keyed() && (json.Unmarshal([]byte(body), &second) != nil || second.Amount != cmd.Amount || second.To != cmd.To) {
			t.Fatalf("%q was read as %+v", body, cmd)
		}
	})
}
