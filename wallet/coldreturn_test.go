package wallet

import (
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/kv"
)

// coldRows is a state whose append-only rows must each be fetched before they can be read.
type coldRows struct {
	kv.Memory
	cold map[string]bool
	miss *coldMiss
}

type coldMiss struct{ keys []string }

func (*coldMiss) Error() string       { return "the row is cold" }
func (m *coldMiss) Expect(key []byte) { m.keys = append(m.keys, string(key)) }

func (s *coldRows) Get(key []byte) ([]byte, error) {
	if !s.cold[string(key)] {
		return s.Memory.Get(key)
	} else if s.miss == nil {
		s.miss = new(coldMiss)
	}
	s.miss.Expect(key) // A store gathers all that a call misses.
	return nil, s.miss
}

func (s *coldRows) fetch() {
	for _, key := range s.miss.keys {
		delete(s.cold, key)
	}
	s.miss = nil
}

func (*coldRows) Put(_, _ []byte) {}
func (*coldRows) Delete([]byte)   {}

func TestReturnsWhoseDebitsHaveGoneColdFetchThemTogether(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	a.flood(a.fund(0, 1000), 30, b.name(0))
	a.commit()
	ack := b.receive(a, a.batch(b))
	fetches := a.coldFetches(func(state *coldRows) { a.PreloadAck(state, a.stamp(), b.id, ack) })
	equal(t, fetches, 2) // The keys' outcomes, and then the debits.
}

func TestAColdPaymentsReturnsAreFetchedTogether(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann := a.fund(0, 1000)
	a.do(payOut(ann, "k", ModeEach, slices.Repeat([]Leg{leg(b.name(0), 1)}, 30)...), OK)
	drain(a, b)
	status := Command{Op: OpPaymentStatus, Account: ann, Key: "k"}
	fetches := a.coldFetches(func(state *coldRows) { _, _ = a.Query(state, status.Encode(nil)) })
	equal(t, fetches, 3) // The outcome, then the decision and the order, and then the returns.
}

// coldFetches counts those that a call waits for, once all of the cell's history is cold.
func (h *home) coldFetches(call func(*coldRows)) (fetches int) {
	state := &coldRows{Memory: h.end, cold: map[string]bool{}}
	for key := range h.end {
		state.cold[key] = Schema.IsAppendOnly(key[0])
	}
	for call(state); state.miss != nil; call(state) {
		state.fetch()
		fetches++
	}
	return fetches
}
