package cellgate

import (
	"errors"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/timer"
	"github.com/ferrowise/cellgate/kv"
)

// MaxTimerNameBytes bounds a timer's name.
const MaxTimerNameBytes = 1000

// TimedMachine is a Machine that sets timers. They go by the cell's age: see [Stamp].
//
// A timer fires once, and never early. On a calm cell it is at most 2 s late. A move, a restart or a
// restore adds the time that the cell was closed, and about 5 s at most besides. Timers are rows of the state,
// which a failover does not read, so a cell may have any number. Their keys are beneath kv.FirstKeyByte.
type TimedMachine interface {
	Machine
	// Fire runs a timer as a write, in an entry of its own, which also removes the timer.
	// at.Age is at least due. It may send messages, and set timers. If it passes MaxEntryBytes, panics or
	// returns ErrMachine, it is undone. The timer stays set as it was, and is tried again about every 5 s.
	Fire(tx kv.Tx, at Stamp, due time.Duration, name []byte) error
	// QueryAt is called in place of Query, with the cell's age now. That may be past a timer which has not fired,
	// and a move may take it back. So use it to say how long is left, and never to say that time is up: see [Overdue].
	QueryAt(state kv.Reader, age time.Duration, query []byte) (result []byte, err error)
}

// SetTimer has TimedMachine.Fire called once the cell's age has reached due, as part of the write
// with the stamp at. A timer is known by due and name together, and setting it again does nothing.
func SetTimer(tx kv.Tx, at Stamp, due time.Duration, name []byte) error {
	if len(name) > MaxTimerNameBytes {
		return fmt.Errorf("%w: a timer's name has %d bytes, and may have %d", ErrMachine, len(name), MaxTimerNameBytes)
	}
	return timerError(timer.Set(tx, at.Age, due, name))
}

// CancelTimer removes a timer, if it is set.
func CancelTimer(tx kv.Tx, at Stamp, due time.Duration, name []byte) error {
	_, err := timer.Cancel(tx, at.Age, due, name)
	return timerError(err)
}

// Overdue returns an age that no move can take back, if timers that were due by then may have yet to fire, and otherwise zero.
// On a calm cell it is as punctual as a lone timer, however many fall due together. A query that depends on such timers returns them as [Unfired].
func Overdue(state interface {
	Get(key []byte) ([]byte, error)
}) (time.Duration, error) {
	clock, err := timer.ReadClock(state)
	if clock.Count == 0 || clock.Age < clock.Next {
		return 0, timerError(err)
	}
	return clock.Age, nil
}

// Timer names a timer.
type Timer struct {
	Due  time.Duration
	Name []byte
	// Unset, in Unfired, has Fire called though no such timer is set. That is for work which waits until a query needs it.
	Unset bool
}

// Unfired is the error by which QueryAt, or an Execute that has changed nothing, has due timers fired ahead of their turn. It is
// then run again. If they cannot fire, as on a full disk, the result that a query has returned with the error is its answer, so
// that should show the state as it is. A write, or a query with no result, then gets 503. It is not for a Command.Await.
type Unfired []Timer

func (Unfired) Error() string { return "the request depends on timers that have yet to fire" }

// ScanTimers visits a state's timers, the earliest first, until visit returns false. The name is valid
// only during the call. It is for audits and tests.
func ScanTimers(state kv.Reader, visit func(due time.Duration, name []byte) bool) error {
	return timerError(timer.Scan(state, 0, timer.Never, visit))
}

func timerError(err error) error {
	if errors.Is(err, timer.ErrMalformed) {
		return fmt.Errorf("%w: %w", ErrMachine, err)
	}
	return err
}
