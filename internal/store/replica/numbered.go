package replica

import (
	"bytes"
	"fmt"

	"github.com/ferrowise/cellgate/kv"
)

// A home refuses to overwrite a numbered row, and yet reads no disk for a new one. It keeps
// two rules true: no count falls, and no row is above its count. See kv.Counters.

// numbers is a range of one counter's numbers that no row has: those above used, through last.
type numbers struct {
	counter    []byte
	used, last uint64
	scratch    []byte
}

func (o *overlay) count(key, value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	defer o.catchCounters()
	return o.schema.Counters.Count(key, value)
}

func (o *overlay) number(buf, key []byte) (counter []byte, n uint64) {
	defer o.catchCounters()
	return o.schema.Counters.Number(buf, key)
}

// catchCounters has a panic of the application's Counters fail the entry being made.
func (o *overlay) catchCounters() {
	if cause := recover(); cause != nil && o.err == nil {
		o.err = fmt.Errorf("%w in its Counters: %v", errPanicked, cause)
	}
}

// noteCount takes a change to a hot row.
func (o *overlay) noteCount(key, old, value []byte) {
	if o.schema.Counters == nil || tableOf(key) < kv.FirstKeyByte {
		return
	}
	before, after := o.count(key, old), o.count(key, value)
	if u := &o.unused; after > before {
		u.counter, u.used, u.last = append(u.counter[:0], key...), before, after
	} else if after < before {
		o.refuse("it lowered the count in row %q", key)
	}
}

// takeNumber reports whether a numbered row that is being put is sure to be new.
func (o *overlay) takeNumber(key []byte) bool {
	if o.schema.Counters == nil {
		return false
	}
	u := &o.unused
	counter, n := o.number(u.scratch[:0], key)
	u.scratch = counter
	if u.used < n && n <= u.last && bytes.Equal(counter, u.counter) {
		u.used = n
		return true
	}
	if n > o.count(counter, o.replaced(counter)) {
		o.refuse("it put the row %q, whose number is above its count", key)
	}
	return false
}
