package wallet

import (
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
		s.miss = &coldMiss{[]string{string(key)}}
	}
	return nil, s.miss
}

func (*coldRows) Put(_, _ []byte) {}
func (*coldRows) Delete([]byte)   {}

func TestReturnsWhoseDebitsHaveGoneColdFetchThemTogether(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	a.flood(a.fund(0, 1000), 30, b.name(0))
	a.commit()
	ack := b.receive(a, a.batch(b))
	state := &coldRows{Memory: a.end, cold: map[string]bool{}}
	for key := range a.end {
		state.cold[key] = Schema.IsAppendOnly(key[0])
	}
	fetches := 0
	for a.PreloadAck(state, a.stamp(), b.id, ack); state.miss != nil; a.PreloadAck(state, a.stamp(), b.id, ack) {
		for _, key := range state.miss.keys {
			delete(state.cold, key)
		}
		state.miss, fetches = nil, fetches+1
	}
	equal(t, fetches, 2) // The keys' outcomes, and then the debits.
}
