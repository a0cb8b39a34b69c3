package service

import (
	"strconv"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec/jsonbody"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// plainRequest has no optional part.
type plainRequest struct {
	b    *testing.B
	body []byte
}

var plainKey = []byte("3f2b8c1e-9d4a-4c7b-a1e5-6b0f2d9c8e71")

func (r *plainRequest) Path(string) string                { return "ann" }
func (r *plainRequest) Query(string) ([]byte, bool)       { return nil, false }
func (r *plainRequest) QueryNumber(string) (uint64, bool) { return 0, false }
func (r *plainRequest) Header(name string) ([]byte, bool) { return plainKey, name == headerKey }
func (r *plainRequest) HasBody() bool                     { return len(r.body) > 0 }
func (r *plainRequest) Caller() cellgate.Caller           { return cellgate.Caller{Name: "wallet"} }
func (r *plainRequest) Fail(format string, args ...any)   { r.b.Fatalf(format, args...) }

func (r *plainRequest) JSON(v any) {
	if err := jsonbody.Decode(r.body, v); err != nil {
		r.b.Fatal(err)
	}
}

// BenchmarkParseAndRender is the wallet's part of a gateway's work.
func BenchmarkParseAndRender(b *testing.B) {
	state := kv.Memory{}
	machine, err := wallet.Open(cellgate.CellOf("ann"), state)
	run := func(op wallet.Op, command []byte) (result []byte) {
		if err == nil && op.Writes() {
			result, err = machine.Execute(state, cellgate.Stamp{Mark: cellgate.Mark{Epoch: 1}, UnixMicro: 1_800_000_000_123_456}, command)
		} else if err == nil {
			result, err = machine.Query(state, command)
		}
		return result
	}
	run(wallet.OpOpen, (&wallet.Command{Op: wallet.OpOpen, Account: "ann"}).Encode(nil))
	for i := range wallet.DefaultPage {
		run(wallet.OpDeposit, (&wallet.Command{Op: wallet.OpDeposit, Account: "ann", Key: string(plainKey) + strconv.Itoa(i), Amount: 5000}).Encode(nil))
	}
	for name, op := range map[string]wallet.Op{"balance": wallet.OpAccount, "page": wallet.OpEntries, "transfer": wallet.OpTransfer} {
		b.Run(name, func(b *testing.B) {
			r, buf := &plainRequest{b, []byte(`{"to":"bob","amount":2500}`)}, make([]byte, 0, 8<<10)
			result := run(op, parse(op, false, r).Body)
			for b.Loop() {
				if answer, _ := render(buf, cellgate.Reply{Command: parse(op, false, r).Body, Result: result}); answer.Body == nil {
					b.Fatal(answer.Problem, err)
				}
			}
		})
	}
}
