package replica

import (
	"bytes"
	"errors"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/protocol/timer"
	"github.com/ferrowise/cellgate/kv"
)

// valuesBytes fits the values that most calls read.
const valuesBytes = 2 << 10

// maxFutileSteps bounds the reads and changes of a call after a read has failed. It may take that row for absent, and look for
// ever. The largest sound call takes fewer, and these take a small part of the time after which a call is held to have run away.
const maxFutileSteps = 1 << 15

// errFutile is the panic that ends such a call.
var errFutile = errors.New("the call went on for too long after a read had failed")

// appState is the state as one call of an application sees it. Each value that it gets
// is a copy, so nothing that it does with one can reach the store's memory, or the other way round.
type appState struct {
	getter timer.Getter
	reader kv.Reader
	layers kv.Layered
	tx     kv.Tx
	// note has the call, and says whether the store's code is running or the application's.
	note *quarantine.Note
	bars func() *quarantine.Bars
	// failure is the first error that the call was given, and futile counts its steps since.
	failure error
	futile  int
	// values has the call's first copies, up to used.
	used   int
	values [valuesBytes]byte
}

// These give an appState the methods of what it stands for.
type (
	appTx      struct{ *appState }
	appReader  struct{ *appState }
	appLayered struct{ appReader }
)

func (s *appState) writing(tx kv.Tx) kv.Tx {
	s.getter, s.tx, s.used = tx, tx, 0
	return appTx{s}
}

func (s *appState) reading(state kv.Reader) kv.Reader {
	s.getter, s.reader, s.used = state, state, 0
	s.layers, _ = state.(kv.Layered)
	if s.layers != nil {
		return appLayered{appReader{s}}
	}
	return appReader{s}
}

// step follows each read or change, once the application's code is running again.
func (s *appState) step(err error) {
	if s.failure == nil {
		s.failure = err
		return
	}
	_ = gatherMisses(s.failure, err)
	s.futile++
	if s.futile > maxFutileSteps {
		panic(errFutile)
	}
}

// lend returns a copy that lasts until the next call of the application.
func (s *appState) lend(value []byte) []byte {
	if len(value) == 0 || s.used+len(value) > len(s.values) {
		return bytes.Clone(value)
	}
	start := s.used
	s.used += copy(s.values[start:], value)
	return slices.Clip(s.values[start:s.used])
}

// Get finds nothing under a key of the store's own. Among an entry's reads, some of those stand for other things than rows.
func (s *appState) Get(key []byte) ([]byte, error) {
	if isHidden(key) {
		return nil, nil
	}
	s.note.Cross()
	value, err := s.getter.Get(key)
	s.note.Cross()
	s.step(err)
	return s.lend(value), err
}

func (s appTx) Put(key, value []byte) {
	s.note.Cross()
	s.tx.Put(key, value)
	s.note.Cross()
	s.step(nil)
}

func (s appTx) Delete(key []byte) { s.Put(key, nil) }

func (s appTx) UsedBytes() int { return kv.UsedBytes(s.tx) }

func (s appReader) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return s.scan(s.reader.Scan, from, to, visit)
}

func (s appLayered) ScanOlder(from, to []byte, visit func(key, value []byte) bool) error {
	return s.scan(s.layers.ScanOlder, from, to, visit)
}

func (s appLayered) GetNewer(key []byte) []byte {
	s.note.Cross()
	value := s.layers.GetNewer(key)
	s.note.Cross()
	s.step(nil)
	return s.lend(value)
}

// scan holds a panic of visit back until the store has ended the scan, and so released what it holds.
func (s *appState) scan(scan func(_, _ []byte, _ func(_, _ []byte) bool) error, from, to []byte, visit func(key, value []byte) bool) error {
	from, some := ClipScan(from, to)
	if !some {
		return nil
	}
	var cause any
	s.note.Cross()
	err := scan(from, to, func(key, value []byte) bool {
		s.note.Cross()
		defer func() {
			if !s.note.InStore() {
				cause = recover()
				s.note.Cross()
			}
		}()
		return visit(slices.Clip(key), slices.Clip(value))
	})
	s.note.Cross()
	s.step(err)
	if cause != nil {
		panic(cause)
	}
	return err
}

// isHidden reports whether a key is neither an application's nor a timer's.
func isHidden(key []byte) bool {
	return len(key) == 0 || key[0] < kv.FirstKeyByte && !bytes.HasPrefix(key, []byte(timer.Prefix))
}

// ClipScan returns where an application's scan is to begin, so that it meets none of Cellgate's rows,
// and whether any of its range is left. Only a scan that begins among the timers sees those.
func ClipScan(from, to []byte) (_ []byte, some bool) {
	if isHidden(from) {
		from = []byte{kv.FirstKeyByte}
	}
	return from, bytes.Compare(from, to) < 0
}
