package replica

import (
	"testing"

	"github.com/ferrowise/cellgate/kv"
)

// oneBuffer is a state that overwrites a value at the next read.
type oneBuffer struct {
	kv.Memory
	value []byte
}

func (s *oneBuffer) Get(key []byte) ([]byte, error) {
	clear(s.value)
	s.value = append(s.value[:0], s.Memory[string(key)]...)
	return s.value, nil
}

func TestAValueMayBeTheNextCallsArgument(t *testing.T) {
	o := overlay{state: &oneBuffer{Memory: kv.Memory{"index": []byte("draft"), "draft": []byte("250"), "price": []byte("100")}}}
	o.begin(1)
	tx := (&appState{note: noScreen().Note}).writing(&o)
	key, _ := tx.Get([]byte("index"))
	value, _ := tx.Get(key)
	tx.Put([]byte("price"), value)
	if got, _ := tx.Get([]byte("price")); string(got) != "250" || string(key) != "draft" {
		t.Errorf("the row %q was put as %q", key, got)
	}
}
