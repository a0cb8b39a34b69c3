package replica

import (
	"errors"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/kv"
)

// digits has the row cX count the rows nX1 to nX9.
type digits struct{}

func (digits) Number(buf, key []byte) ([]byte, uint64) {
	return append(buf, 'c', key[1]), uint64(key[2] - '0')
}

func (digits) Count(_, value []byte) uint64 { return uint64(value[0] - '0') }

// lookups counts the reads of numbered rows.
type lookups struct {
	kv.Memory
	n int
}

func (l *lookups) Get(key []byte) ([]byte, error) {
	if key[0] == 'n' {
		l.n++
	}
	return l.Memory.Get(key)
}

func TestNoNumberedRowIsOverwrittenHoweverOld(t *testing.T) {
	for _, test := range []struct {
		counters kv.Counters
		puts     string
		refused  bool
		lookups  int
	}{
		{nil, "nx1=new", true, 1},
		{nil, "nx3=new", false, 1},
		{digits{}, "cx=3 nx3=new cx=5 nx4=new nx5=new cz=1 nz1=new", false, 0},
		{digits{}, "cx=4 nx4=new nx3=new", false, 1},
		{digits{}, "nx1=old", false, 1},
		{digits{}, "nx1=new", true, 1},
		{digits{}, "nx1=", true, 1},
		{digits{}, "cx=3 nx2=new", true, 1},
		{digits{}, "cx=3 nx3=new nx3=other", true, 0},
		{digits{}, "cz=2 nx2=new", true, 1},
		{digits{}, "nx3=new", true, 1},
		{digits{}, "cx=1", true, 0},
		{digits{}, "cx=", true, 0},
	} {
		state := &lookups{Memory: kv.Memory{"cx": []byte("2"), "nx1": []byte("old"), "nx2": []byte("old")}}
		o := overlay{state: state, schema: kv.Schema{Numbered: "n", Counters: test.counters}, pending: pending{hash: func([]byte) uint64 { return 1 }}}
		o.begin(1)
		for put := range strings.FieldsSeq(test.puts) {
			key, value, _ := strings.Cut(put, "=")
			o.Put([]byte(key), []byte(value))
		}
		if errors.Is(o.err, ErrMachine) != test.refused || state.n != test.lookups {
			t.Errorf("%+v: got %v after %d lookups", test, o.err, state.n)
		}
	}
}
