package event

import (
	"bytes"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

// Accept returns the rows to change in a wrong state that is to be taken for the truth. One lets a reader pass an event
// whose row is lost. The others bring the counts up to the index, whose numbers would otherwise be used again.
func Accept(state kv.Reader, e *kv.Events) (map[string][]byte, error) {
	headKey, sweepKey := []byte{e.Progress}, []byte{e.Progress, earlier}
	rows := map[string][]byte{string([]byte{e.Progress, accepted}): {1}}
	h, begun, headErr := salvage(state, headKey, (*head).code, rows)
	s, sweeps, sweepErr := salvage(state, sweepKey, (*sweep).code, rows)
	all, _, branchErr := salvage(state, []byte{e.Progress, branched}, (*branches).code, rows)
	end, swept, err := countIndex(state, e)
	noted := false
	notesErr := state.Scan([]byte{e.Progress, newer}, []byte{e.Progress, newer + 1}, func(_, _ []byte) bool { noted = true; return false })
	if err := errors.Join(headErr, sweepErr, branchErr, err, notesErr); err != nil || !begun && !sweeps && end.rows+swept.rows == 0 {
		return nil, err
	}
	if s.rows < swept.rows {
		// The sweep goes on from where it says, and so repeats some rows, unless the head knows that it has finished.
		s.rows, s.sum, sweeps = swept.rows, swept.sum, true
		rows[string(sweepKey)] = encode(s.code)
	}
	was := encode(h.code)
	if h.rows < end.rows {
		h.rows, h.sum = end.rows, end.sum
	}
	if h.branch == 0 && len(all) > 0 {
		h.branch = all[len(all)-1].name // The next write begins another.
	}
	// If a sweep had yet to begin, the new rows would have notes.
	h.swept = h.swept || s.tables == len(e.Tables) || !sweeps && !noted
	if now := encode(h.code); !bytes.Equal(now, was) {
		rows[string(headKey)] = now
	}
	return rows, nil
}

// salvage reads a hot row. One that cannot be decoded counts as lost, and gets its zero value in mended.
func salvage[T any](state Getter, key []byte, code func(*T, *codec.Coder), mended map[string][]byte) (row T, found bool, err error) {
	coder := func(c *codec.Coder) { code(&row, c) }
	found, err = get(state, key, coder)
	if errors.Is(err, record.ErrMalformed) {
		row, err = *new(T), nil
		mended[string(key)] = encode(coder)
	}
	return row, found, err
}

// countIndex returns the ends of both indexes.
func countIndex(state kv.Reader, e *kv.Events) (h head, s sweep, _ error) {
	err := state.Scan([]byte{e.Index}, kv.TableEnd(e.Index), func(key, value []byte) bool {
		number, _ := record.Ascending.Cut(key[min(2, len(key)):])
		if number > 0 && key[1] == earlier {
			s.rows, s.sum = number, mix(s.sum, xxhash.Sum64(value))
		} else if number > 0 && key[1] == newer {
			row, _ := parseIndexRow(value, number) // Its number is taken, whatever it holds.
			h.rows, h.sum = number, row.sum
		}
		return true
	})
	return h, s, err
}
