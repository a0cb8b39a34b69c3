package wallet

import (
	"maps"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

// home stands in for the cell layer: it runs writes against the end of the log,
// and can lose those that are not committed.
type home struct {
	testing.TB
	id cellgate.Cell
	*Machine
	end, applied kv.Memory
	at           cellgate.Stamp
	committed    cellgate.Position
	appliedAt    cellgate.Mark
}

func newHome(tb testing.TB, id cellgate.Cell) *home {
	h := &home{TB: tb, id: id, applied: kv.Memory{}}
	h.failOver()
	return h
}

// failOver drops what is not committed, and opens a machine in a later epoch.
func (h *home) failOver() {
	var err error
	h.end = maps.Clone(h.applied)
	h.at.Mark = cellgate.Mark{Epoch: h.at.Mark.Epoch + 4, Position: h.committed}
	h.Machine, err = Open(h.id, h.applied)
	must(h, err)
}

func (h *home) commit() {
	h.applied, h.committed, h.appliedAt = maps.Clone(h.end), h.at.Mark.Position, h.at.Mark
}

func (h *home) stamp() cellgate.Stamp {
	h.at.Mark.Position++
	h.at.UnixMicro++
	return h.at
}

// strictTx fails a test in which a row of an AppendOnly table is changed.
type strictTx struct {
	kv.Memory
	tb testing.TB
}

func (h *home) tx() kv.Tx { return strictTx{h.end, h.TB} }

func (s strictTx) Put(key, value []byte) { s.check(key); s.Memory.Put(key, value) }
func (s strictTx) Delete(key []byte)     { s.check(key); s.Memory.Delete(key) }

func (s strictTx) check(key []byte) {
	if strings.IndexByte(AppendOnly, key[0]) >= 0 && s.Memory[string(key)] != nil {
		s.tb.Fatalf("the append-only row %q was changed", key)
	}
}

// start runs a command, and leaves a write uncommitted.
func (h *home) start(c Command) Result {
	h.Helper()
	if c.Op.Writes() {
		return h.result(h.Execute(h.tx(), h.stamp(), c.Encode(nil)))
	}
	return h.result(h.Query(h.applied, c.Encode(nil)))
}

func (h *home) result(buf []byte, err error) (r Result) {
	h.Helper()
	must(h, err)
	must(h, r.Decode(buf))
	return r
}

// do runs and commits a command, which must end with the given code.
func (h *home) do(c Command, want Code) Result {
	h.Helper()
	r := h.start(c)
	if h.commit(); r.Code != want {
		h.Fatalf("%+v gave %v (%s), want %v", c, r.Code, r.Detail, want)
	}
	return r
}

// name returns the nth account id that belongs to the cell.
func (h *home) name(n int) string {
	for i := 0; ; i++ {
		if id := "u" + strconv.Itoa(i); cellgate.CellOf(id) == h.id {
			if n--; n < 0 {
				return id
			}
		}
	}
}

// fund opens the nth account.
func (h *home) fund(n int, balance int64) string {
	h.Helper()
	h.do(Command{Op: OpImport, Accounts: []Opening{{h.name(n), balance}}}, OK)
	return h.name(n)
}

func (h *home) balance(id string) int64 {
	h.Helper()
	return h.start(Command{Op: OpAccount, Account: id}).Balance
}

func (h *home) status(id, key string) Status {
	h.Helper()
	r := h.start(Command{Op: OpTransferStatus, Account: id, Key: key})
	equal(h, r.Code, OK)
	return r.Transfer.Status
}

func (h *home) batch(to *home) []byte {
	body, _, err := h.OutboxBatch(h.end, to.id, h.committed, maxBatchMessages)
	must(h, err)
	return body
}

// receive commits, because an acknowledgement leaves only from applied state.
func (h *home) receive(from *home, batch []byte) []byte {
	ack, err := h.Receive(h.tx(), h.stamp(), from.id, batch)
	must(h, err)
	h.commit()
	return ack
}

func (h *home) settle(from *home, ack []byte) {
	must(h, h.Settle(h.tx(), h.stamp(), from.id, ack))
}

func (h *home) deliver(to *home) {
	for h.commit(); h.batch(to) != nil; h.commit() {
		h.settle(to, to.receive(h, h.batch(to)))
	}
}

func (h *home) audit() Totals {
	totals, err := Audit(h.id, h.applied)
	must(h, err)
	totals.At = h.appliedAt
	return totals
}

// balanced checks that the homes' committed states conserve money exactly.
func balanced(homes ...*home) Books {
	tb := homes[0].TB
	tb.Helper()
	var all []Totals
	for _, h := range homes {
		all = append(all, h.audit())
	}
	b := Reconcile(all)
	if len(b.Problems) > 0 || b.Skewed > 0 || b.Balances.Add(b.InFlight) != b.In.Sub(b.Out) {
		tb.Fatalf("the books do not balance: %+v", b)
	}
	return b
}

func deposit(id, key string, amount int64) Command {
	return Command{Op: OpDeposit, Account: id, Key: key, Amount: amount}
}

func withdraw(id, key string, amount int64) Command {
	return Command{Op: OpWithdraw, Account: id, Key: key, Amount: amount}
}

func transfer(id, key, to string, amount int64) Command {
	return Command{Op: OpTransfer, Account: id, Key: key, To: to, Amount: amount}
}

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func equal[T any](tb testing.TB, got, want T) {
	tb.Helper()
	if !reflect.DeepEqual(got, want) {
		tb.Fatalf("got %+v, want %+v", got, want)
	}
}
