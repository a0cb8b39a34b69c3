package audit

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// maxSurveyedKeys keeps a Survey well within the time for which a member waits.
	maxSurveyedKeys = 16 << 10
	// MaxPicks is the most rows that one Survey may ask for.
	MaxPicks = maxLostWrites
)

// Survey asks for a stretch of the application's first table, in one state of a cell. The writes of trimmed
// entries are found so: they are the rows that a state which was set aside has, and the cell's lacks.
type Survey struct {
	Cell cell.ID `json:"cell"`
	// Aside chooses the state that was set aside, and not the store's copy.
	Aside bool `json:"aside,omitempty"`
	// From is the first key, and To is past the last. Without them the table's ends are meant.
	From []byte `json:"from,omitempty"`
	To   []byte `json:"to,omitempty"`
	// Periods asks for no rows, but for the ids of the state's periods. Above leaves out the rows of so many, which both states have.
	Periods bool `json:"periods,omitempty"`
	Above   int  `json:"above,omitempty"`
	// Picks, if set, asks for the rows with these hashes, and not for every row's hash.
	Picks []uint64 `json:"picks,omitempty"`
}

// Surveyed is the first part of a stretch, in the order of its keys.
type Surveyed struct {
	// Applied is the state's last entry.
	Applied cell.Mark   `json:"applied"`
	Periods []string    `json:"periods,omitempty"`
	Hashes  []uint64    `json:"hashes,omitempty"`
	Rows    []LostWrite `json:"rows,omitempty"`
	// Next is where the rest begins, if there is any.
	Next []byte `json:"next,omitempty"`
}

// Surveyable is what a state.View and a state.Aside have in common.
type Surveyable interface {
	Applied() cell.Mark
	PeriodIDs() []string
	ScanAbove(periods int, from, to []byte, visit func(key, value []byte) bool) error
}

// survey answers one Survey at a time, so that a stalled disk holds up no more.
func (a *Auditor) survey(s Survey) (*Surveyed, error) {
	a.mu.Lock()
	if a.closed || a.surveying {
		a.mu.Unlock()
		return nil, errors.New("the store is busy with another survey, or is stopping")
	}
	a.surveying = true
	a.wg.Add(1)
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		a.surveying = false
		a.mu.Unlock()
		a.wg.Done()
	}()
	return a.read(s)
}

func (a *Auditor) read(s Survey) (*Surveyed, error) {
	if len(a.losses.tables) == 0 {
		return nil, errNoTable
	}
	table, found := a.losses.tables[0], new(Surveyed)
	from := max(string(s.From), table.Prefix, string(firstKey))
	if s.To == nil {
		s.To = pastLastKey
	}
	var pair kv.Changes
	var failure error
	keys, size := 0, 0
	visit := func(key, value []byte) bool {
		if !bytes.HasPrefix(key, []byte(table.Prefix)) {
			return false
		}
		keys++
		if keys > maxSurveyedKeys || size >= maxLostBytes {
			found.Next = bytes.Clone(key)
			return false
		}
		pair = pair[:0].Add(key, value)
		if hash := xxhash.Sum64(pair); s.Picks == nil {
			found.Hashes = append(found.Hashes, hash)
		} else if slices.Contains(s.Picks, hash) {
			var row LostWrite
			row, failure = rowOf(table, key, value)
			if row != nil {
				found.Rows, size = append(found.Rows, row), size+row.size()
			}
		}
		return failure == nil
	}
	err := a.copies.Survey(s.Cell, s.Aside, func(state Surveyable) error {
		found.Applied = state.Applied()
		if s.Periods {
			found.Periods = state.PeriodIDs()
			return nil
		}
		return state.ScanAbove(max(s.Above, 0), []byte(from), s.To, visit)
	})
	return found, errors.Join(err, failure)
}
