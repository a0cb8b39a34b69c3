package wallet

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
	"github.com/ferrowise/cellgate/outbox"
)

// home stands in for the cell layer: it runs writes against the end of the log,
// and can lose those that are not committed.
type home struct {
	testing.TB
	id cellgate.Cell
	*Machine
	end, applied kv.Memory
	audits       int
	// born has the position at which each append-only row was put.
	born      map[string]cellgate.Position
	at        cellgate.Stamp
	committed cellgate.Position
	appliedAt cellgate.Mark
}

func newHome(tb testing.TB, id cellgate.Cell) *home {
	h := &home{TB: tb, id: id, applied: kv.Memory{}, born: map[string]cellgate.Position{}}
	h.at.Version = cellgate.V3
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
	h.tables.Writing(h.tx()) // For the tests that go on to plant faults.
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
	home *home
}

func (h *home) tx() kv.Tx { return strictTx{h.end, h} }

func (s strictTx) Put(key, value []byte) { s.check(key); s.Memory.Put(key, value) }
func (s strictTx) Delete(key []byte)     { s.check(key); s.Memory.Delete(key) }

func (s strictTx) check(key []byte) {
	if Schema.IsAppendOnly(key[0]) && s.Memory[string(key)] != nil {
		s.home.Fatalf("the append-only row %q was changed", key)
	}
	s.home.born[string(key)] = s.home.at.Mark.Position
}

// start runs a command, and leaves a write uncommitted.
func (h *home) start(c Command) Result {
	h.Helper()
	if c.Op.Writes() {
		at, body := h.stamp(), c.Encode(nil)
		return h.result(h.Execute(h.preloaded(func(tx kv.Tx) { h.Preload(tx, at, body) }), at, body))
	}
	result, err := h.QueryAt(h.applied, h.at.Age, c.Encode(nil))
	timers, unfired := errors.AsType[cellgate.Unfired](err)
	if !unfired {
		return h.result(result, err)
	}
	for _, t := range timers {
		h.fireOne(t.Due, t.Name)
	}
	h.commit()
	return h.start(c)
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
	h.do(Command{Op: OpImport, Accounts: []Opening{{ID: h.name(n), Balance: balance}}}, OK)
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

// batch is from the first lane that has one.
func (h *home) batch(to *home) (body []byte) {
	for lane := cellgate.Lane(0); body == nil && lane < cellgate.Lanes; lane++ {
		body = h.batchIn(lane, to)
	}
	return body
}

func (h *home) batchIn(lane cellgate.Lane, to *home) []byte {
	body, _, err := h.OutboxBatch(h.end, to.id, h.committed, outbox.MaxBatchMessages)
	if lane > 0 {
		body, _, err = h.LaneBatch(h.end, to.id, lane, h.committed, outbox.MaxBatchMessages)
	}
	must(h, err)
	return body
}

// receive commits, because an acknowledgement leaves only from applied state.
func (h *home) receive(from *home, batch []byte) []byte {
	at := h.stamp()
	ack, err := h.Receive(h.preloaded(func(tx kv.Tx) { h.PreloadBatch(tx, at, from.id, batch) }), at, from.id, batch)
	must(h, err)
	h.commit()
	return ack
}

func (h *home) settle(from *home, ack []byte) {
	at := h.stamp()
	must(h, h.Settle(h.preloaded(func(tx kv.Tx) { h.PreloadAck(tx, at, from.id, ack) }), at, from.id, ack))
}

func (h *home) deliver(to *home) {
	for h.commit(); h.batch(to) != nil; h.commit() {
		h.settle(to, to.receive(h, h.batch(to)))
	}
}

func (h *home) audit() Totals {
	totals, err := Audit(h.id, h.applied)
	must(h, err)
	h.compareWithAuditsInParts(totals)
	totals.At = h.appliedAt
	return totals
}

// balanced checks that the homes' committed states conserve money exactly.
func balanced(homes ...*home) Books {
	tb := homes[0].TB
	tb.Helper()
	var all []Totals
	for i, h := range homes {
		if !slices.Contains(homes[:i], h) {
			all = append(all, h.audit())
		}
	}
	b := Reconcile(all)
	if len(b.Problems) > 0 || b.Skewed > 0 || b.Held() != b.In.Sub(b.Out) {
		tb.Fatalf("the books do not balance: %+v", b)
	}
	return b
}

// outboxKey is that of the first message that an entry sends.
func outboxKey(at cellgate.Mark) []byte {
	return record.Ascending.Append(record.Ascending.Append([]byte{tableOutbox}, uint64(at.Epoch)), uint64(at.Position))
}

func (h *home) putMark(key []byte, m cellgate.Mark) {
	h.tables.Put(key, func(k *codec.Coder) { cellgate.CodeMark(k, &m) })
}

func (h *home) lowWater() (m cellgate.Mark) {
	h.tables.Get([]byte{tableLowWater}, func(k *codec.Coder) { cellgate.CodeMark(k, &m) })
	return m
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

func hold(id, key string, amount, seconds int64) Command {
	return Command{Op: OpHold, Account: id, Key: key, Amount: amount, Seconds: seconds}
}

func release(id, key string) Command { return Command{Op: OpRelease, Account: id, Key: key} }

func setStatus(id, key string, status AccountStatus) Command {
	return Command{Op: OpSetStatus, Account: id, Key: key, Status: status}
}

func with(c Command, terms Terms) Command {
	c.Terms = terms
	return c
}

func (h *home) account(id string) Result {
	h.Helper()
	return h.do(Command{Op: OpAccount, Account: id}, OK)
}

// fire runs each timer that is due, and leaves the writes uncommitted.
func (h *home) fire() {
	for {
		var due time.Duration
		var name []byte
		must(h, cellgate.ScanTimers(h.end, func(d time.Duration, n []byte) bool { due, name = d, slices.Clone(n); return false }))
		if name == nil || due > h.at.Age {
			return
		}
		h.fireOne(due, name)
	}
}

func (h *home) fireOne(due time.Duration, name []byte) {
	at := h.stamp()
	must(h, cellgate.CancelTimer(h.end, at, due, name))
	must(h, h.Fire(h.preloaded(func(tx kv.Tx) { h.PreloadTimer(tx, at, due, name) }), at, due, name))
}

// drain delivers messages among the homes until none is left.
func drain(homes ...*home) {
	for slices.ContainsFunc(homes, func(h *home) bool { return h.Pending() > 0 }) {
		for _, from := range homes {
			for _, to := range homes {
				from.deliver(to)
			}
		}
	}
}

// inEachLayout runs a test for every way in which three accounts can share cells.
func inEachLayout(t *testing.T, test func(t *testing.T, a, b, c *home)) {
	for _, layout := range []string{"111", "112", "121", "122", "123"} {
		t.Run(layout, func(t *testing.T) {
			homes := map[byte]*home{'1': newHome(t, 1), '2': newHome(t, 2), '3': newHome(t, 3)}
			a, b, c := homes[layout[0]], homes[layout[1]], homes[layout[2]]
			test(t, a, b, c)
			balanced(a, b, c)
		})
	}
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
