package cold

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
	"github.com/ferrowise/cellgate/wallet"
)

const (
	dayMicros, startMicros = 24 * 3600 * 1_000_000, 1_800_000_000_000_000
	// At 100 million payments a day among 400 million users, each pays once in four days, and is paid as often.
	daysEachPayment = 4
	// All the rows of one account in sampleEach are kept, to check answers.
	sampleEach = 8
)

// books is one cell's wallet. Its append-only rows stay only until they are taken.
type books struct {
	*wallet.Machine
	id       cellgate.Cell
	at       cellgate.Stamp
	accounts []string
	hot      kv.Memory
	sealed   changes
}

func (b *books) Get(key []byte) ([]byte, error) {
	if wallet.Schema.IsAppendOnly(key[0]) {
		return bytes.Clone(b.sealed[string(key)]), nil
	}
	return b.hot.Get(key)
}

func (b *books) Put(key, value []byte) {
	if wallet.Schema.IsAppendOnly(key[0]) {
		b.sealed[string(key)] = bytes.Clone(value)
	} else {
		b.hot.Put(key, value)
	}
}

func (b *books) Delete(key []byte) { b.hot.Delete(key) }

func (b *books) stamp(micros int64) cellgate.Stamp {
	b.at.Mark.Position++
	b.at.UnixMicro = micros
	return b.at
}

// market has the real wallet make transfers between two cells, with UUIDs for keys. A fifth go to a few busy
// accounts, by Zipf's law. The others' rates are log-normal, so the median account has an entry every five days.
type market struct {
	testing.TB
	rng        *rand.Rand
	busy       *rand.Zipf
	rates      []float64
	ours, peer *books
	day        int64
	// payments counts ours, each of which is a key and two entries.
	payments int
	sampled  map[string]bool
	sample   kv.Memory
}

func newMarket(tb testing.TB, accounts int) *market {
	m := &market{TB: tb, rng: rand.New(rand.NewPCG(1, 2)), sampled: map[string]bool{}, sample: kv.Memory{}}
	m.busy = rand.NewZipf(m.rng, 1.3, 1, uint64(accounts-1))
	m.ours, m.peer = m.open(7, accounts), m.open(8, accounts)
	total := 0.0
	for i, id := range m.ours.accounts {
		total += math.Exp(1.2 * m.rng.NormFloat64())
		m.rates, m.sampled[id] = append(m.rates, total), i%sampleEach == sampleEach-1
	}
	return m
}

func (m *market) open(id cellgate.Cell, accounts int) *books {
	b := &books{id: id, hot: kv.Memory{}, sealed: changes{}, at: cellgate.Stamp{Mark: cellgate.Mark{Epoch: 5}}}
	var err error
	b.Machine, err = wallet.Open(id, b.hot)
	must(m, err)
	for len(b.accounts) < accounts {
		if name := fmt.Sprint("user-", m.rng.IntN(400_000_000)); cellgate.CellOf(name) == id && b.hot["a"+name] == nil {
			b.accounts = append(b.accounts, name)
			m.execute(b, startMicros, wallet.Command{Op: wallet.OpImport, Accounts: []wallet.Opening{{ID: name, Balance: 100_000_000}}})
		}
	}
	return b
}

func (m *market) execute(b *books, micros int64, c wallet.Command) {
	var r wallet.Result
	answer, err := b.Execute(b, b.stamp(micros), c.Encode(nil))
	if cmp.Or(err, r.Decode(answer)) != nil || r.Code != wallet.OK {
		m.Fatalf("%+v gave %v: %v", c, r.Code, err)
	}
}

func (m *market) pick(b *books) string {
	if m.rng.IntN(5) == 0 {
		return b.accounts[m.busy.Uint64()]
	}
	return b.accounts[sort.SearchFloat64s(m.rates, m.rng.Float64()*m.rates[len(m.rates)-1])]
}

func (m *market) transfer(from, to *books, micros int64) {
	a, b := m.rng.Uint64(), m.rng.Uint64()
	key := fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", a>>32, a>>16&0xffff, a&0xfff, b>>50|0x8000, b&(1<<48-1))
	m.execute(from, micros, wallet.Command{Op: wallet.OpTransfer, Account: m.pick(from), To: m.pick(to), Key: key, Amount: 1 + int64(math.Exp(7.5+m.rng.NormFloat64()))})
	batch, _, errBatch := from.OutboxBatch(from.hot, to.id, from.at.Mark.Position, outbox.MaxBatchMessages)
	ack, err := to.Receive(to, to.stamp(micros), from.id, batch)
	must(m, cmp.Or(errBatch, err, from.Settle(from, from.stamp(micros), to.id, ack)))
}

// pass makes some days' payments, and takes our cell's new rows.
func (m *market) pass(days int) changes {
	count := days * len(m.rates) / daysEachPayment
	each := int64(days) * dayMicros / int64(count)
	for i := range int64(count) {
		micros := startMicros + m.day*dayMicros + i*each
		m.transfer(m.ours, m.peer, micros+m.rng.Int64N(each/2))
		m.transfer(m.peer, m.ours, micros+each/2+m.rng.Int64N(each/2))
		clear(m.peer.sealed)
	}
	rows := m.ours.sealed
	m.day, m.payments, m.ours.sealed = m.day+int64(days), m.payments+count, changes{}
	for key, value := range rows {
		if id, _, _ := bytes.Cut([]byte(key[1:]), []byte{0}); m.sampled[string(id)] || string(id) == m.ours.accounts[0] {
			m.sample[key] = value
		}
	}
	return rows
}

// coldState is a wallet's state whose append-only rows are all cold. As in a store, a Get of one fails until it has been fetched.
type coldState struct {
	kv.Memory
	*rig
	fetched map[string][]byte
}

// miss implements kv.Miss.
type miss struct{ keys [][]byte }

func (*miss) Error() string       { return "the row is cold" }
func (m *miss) Expect(key []byte) { m.keys = append(m.keys, bytes.Clone(key)) }

func (s coldState) Get(key []byte) ([]byte, error) {
	if !wallet.Schema.IsAppendOnly(key[0]) {
		return s.Memory.Get(key)
	} else if value, ok := s.fetched[string(key)]; ok {
		return value, nil
	}
	return nil, &miss{[][]byte{bytes.Clone(key)}}
}

// query returns how many times it waited for such rows.
func (s coldState) query(w *wallet.Machine, query []byte) (answer []byte, waits int, _ error) {
	for ; ; waits++ {
		answer, err := w.Query(s, query)
		m, missed := errors.AsType[*miss](err)
		if !missed {
			return answer, waits, err
		}
		slices.SortFunc(m.keys, bytes.Compare)
		keys := slices.CompactFunc(m.keys, bytes.Equal)
		values, err := s.GetAll(s.Context(), keys)
		if err != nil {
			return nil, waits, err
		}
		for i, key := range keys {
			s.fetched[string(key)] = values[i]
		}
	}
}

func (s coldState) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return s.Memory.Scan(from, to, visit)
}

func (coldState) GetNewer([]byte) []byte { return nil }

func (s coldState) ScanOlder(from, to []byte, visit func(key, value []byte) bool) error {
	return s.ScanRun(s.Context(), from, to, visit)
}

// warmState has the sampled accounts whole, and finds a page's rows by their keys.
type warmState struct{ kv.Memory }

func (s warmState) GetNewer(key []byte) []byte                          { return s.Memory[string(key)] }
func (warmState) ScanOlder(_, _ []byte, _ func(_, _ []byte) bool) error { return nil }

// question is a query, and the answer that it has without cold history.
type question struct{ query, answer []byte }

// questions returns so many of each kind, about the sampled accounts and the busiest.
func (m *market) questions(count int) map[string][]question {
	warm := warmState{maps.Clone(m.sample)}
	maps.Copy(warm.Memory, m.ours.hot)
	all := map[string][]question{}
	ask := func(kind string, c wallet.Command) (r wallet.Result) {
		answer, err := m.ours.Query(warm, c.Encode(nil))
		if cmp.Or(err, r.Decode(answer)) != nil || r.Code != wallet.OK {
			m.Fatalf("%+v gave %v: %v", c, r.Code, err)
		}
		all[kind] = append(all[kind], question{c.Encode(nil), bytes.Clone(answer)})
		return r
	}
	for range count {
		for prefix, id := range map[string]string{"": m.ours.accounts[m.rng.IntN(len(m.rates)/sampleEach)*sampleEach+sampleEach-1], "busy-": m.ours.accounts[0]} {
			rng := rand.New(rand.NewPCG(uint64(len(all[prefix+"page"])), 3))
			last := ask(prefix+"newest", wallet.Command{Op: wallet.OpEntries, Account: id, Limit: 20}).Entries[0].Version
			page := ask(prefix+"page", wallet.Command{Op: wallet.OpEntries, Account: id, Limit: 20, Before: 2 + rng.Uint64N(last)}).Entries
			if i := slices.IndexFunc(page, func(e wallet.Entry) bool { return e.Kind == wallet.KindTransferOut }); i >= 0 {
				ask("replay", wallet.Command{Op: wallet.OpKeyStatus, Account: id, Key: page[i].Key})
			}
			from := startMicros + rng.Int64N(m.day)*dayMicros
			ask(prefix+"statement", wallet.Command{Op: wallet.OpStatement, Account: id, From: from, Until: from + 30*dayMicros})
		}
	}
	return all
}

// answer has a wallet of its own answer from cold history.
func (m *market) answer(r *rig, q question) (took time.Duration, waits int) {
	w, err := wallet.Open(m.ours.id, kv.Memory{})
	began := time.Now()
	got, waits, failure := coldState{m.ours.hot, r, map[string][]byte{}}.query(w, q.query)
	if cmp.Or(err, failure) != nil || !bytes.Equal(got, q.answer) {
		m.Errorf("%q gave %q, want %q: %v", q.query, got, q.answer, cmp.Or(err, failure))
	}
	return time.Since(began), waits
}

// localBytes is all that a copy keeps for its cold history.
func (r *rig) localBytes() (all, index int64) {
	listed, err := r.Dir.FS.List(r.Dir.Path)
	must(r, err)
	for _, name := range listed {
		info, err := r.Dir.FS.Stat(r.Dir.FS.PathJoin(r.Dir.Path, name))
		must(r, err)
		all += info.Size()
	}
	for _, v := range r.volumes {
		all += int64(len(v.Encode()))
	}
	index, _ = r.Index().Usage()
	return all, index
}

func (r *rig) age(rows Rows, carries bool) {
	v, err := r.buildNext(rows, carries)
	must(r, err)
	r.replace(r.Adopt(r.Context(), v, rows, noRest))
	r.replace(r.Compact(1<<20, noRest))
}

func TestTheWalletAnswersFromColdHistoryWith12BytesAPayment(t *testing.T) {
	m, r := newMarket(t, 80), newRig(t, 1, func(c *Config) { c.Keys = keysOf(t, "a") })
	r.sizes = usualSizes
	for range 20 {
		r.age(m.pass(30).rows(), true)
	}
	if local, _ := r.localBytes(); local > 12*int64(m.payments) {
		t.Errorf("%d payments take %d bytes", m.payments, local)
	}
	for kind, questions := range m.questions(15) {
		for _, q := range questions {
			var waits int // The busiest account has under 2^12 entries, and each wait takes three halvings.
			if reads := r.readsOf(func() { _, waits = m.answer(r, q) }); waits > 4 || reads > 2 && !strings.HasSuffix(kind, "statement") {
				t.Errorf("a %s took %d reads, and waited %d times", kind, reads, waits)
			}
		}
	}
}
