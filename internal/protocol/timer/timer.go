// Package timer lays out a cell's timers, and its age, in the cell's state.
//
// Each timer is a row, in the order in which they are due. One more row, the Clock, says when to
// look at them next. So a home keeps nothing about timers in memory, and a new one has nothing to load.
package timer

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

// Prefix starts every key of this package. It sorts just beneath the application's keys, with which these are backed up and restored.
const Prefix = "\x01\xff"

// nameOffset is where a timer's name starts in its key, after the age at which it is due.
const nameOffset = len(Prefix) + 8

// RecordEvery is the longest that a cell with timers goes without writing its age. A move or a
// restart goes back to the last age written, and so delays each timer by at most this.
const RecordEvery = 5 * time.Second

// ErrMalformed means that a row under Prefix cannot be decoded.
var ErrMalformed = errors.New("a row of the cell's timers is malformed")

var clockKey, present = []byte(Prefix), []byte{1}

// Clock is a cell's age, and a summary of its timers. It is zero if the cell has never had one.
type Clock struct {
	// Age is that of the last entry which wrote the Clock.
	Age time.Duration
	// Count is the number of timers.
	Count uint64
	// Next is the age at which to look for those that are due. None is due before it.
	Next time.Duration
}

func (c *Clock) code(k *codec.Coder) {
	codec.Int(k, &c.Age)
	codec.Uint(k, &c.Count)
	codec.Int(k, &c.Next)
}

// Getter is what a kv.Reader and a kv.Tx have in common.
type Getter interface {
	Get(key []byte) ([]byte, error)
}

// ReadClock returns a state's Clock.
func ReadClock(state Getter) (c Clock, err error) {
	value, err := state.Get(clockKey)
	if err != nil || value == nil {
		return c, err
	}
	k := codec.Reader(value)
	c.code(&k)
	if k.Done() != nil {
		return Clock{}, ErrMalformed
	}
	return c, nil
}

func (c Clock) write(tx kv.Tx, age time.Duration) {
	c.Age = max(c.Age, age)
	k := codec.Writer(nil)
	c.code(&k)
	tx.Put(clockKey, k.Buffer())
}

func key(due time.Duration, name []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(Prefix), uint64(max(due, 0))), name...)
}

// find returns the Clock, and whether a timer's key is there.
func find(tx kv.Tx, key []byte) (c Clock, found bool, err error) {
	c, err = ReadClock(tx)
	if err != nil || c.Count == 0 {
		return c, false, err
	}
	value, err := tx.Get(key)
	return c, value != nil, err
}

// Set adds a timer, unless it is there already. age is the entry's.
func Set(tx kv.Tx, age, due time.Duration, name []byte) error {
	key := key(due, name)
	c, found, err := find(tx, key)
	if err != nil || found {
		return err
	}
	if c.Count == 0 {
		c.Next = age + RecordEvery
	}
	c.Count, c.Next = c.Count+1, min(c.Next, max(due, 0))
	c.write(tx, age)
	tx.Put(key, present)
	return nil
}

// Cancel removes a timer, and reports whether it was there. age is the entry's.
func Cancel(tx kv.Tx, age, due time.Duration, name []byte) (found bool, err error) {
	key := key(due, name)
	c, found, err := find(tx, key)
	if err != nil || !found {
		return false, err
	}
	c.Count--
	c.write(tx, age)
	tx.Delete(key)
	return true, nil
}

// Advance records an entry's age, and that no timer is due before next.
func Advance(tx kv.Tx, age, next time.Duration) error {
	c, err := ReadClock(tx)
	if err == nil {
		c.Next = next
		c.write(tx, age)
	}
	return err
}

// IsClock reports whether a key is the Clock's. An entry that changes nothing else only marks the passing of time.
func IsClock(key []byte) bool { return string(key) == Prefix }

// Never is later than any timer.
const Never = time.Duration(math.MaxInt64)

// Scan visits, in order, the timers that are due from from up to, but not including, to, until visit
// returns false. The name is valid only during the call.
func Scan(state kv.Reader, from, to time.Duration, visit func(due time.Duration, name []byte) bool) error {
	var malformed error
	err := state.Scan(key(from, nil), key(to, nil), func(key, _ []byte) bool {
		if len(key) < nameOffset {
			malformed = ErrMalformed
			return false
		}
		return visit(time.Duration(binary.BigEndian.Uint64(key[len(Prefix):])), key[nameOffset:])
	})
	return errors.Join(err, malformed)
}
