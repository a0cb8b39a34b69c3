package storage

import (
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
)

// This is the log's part in a state.Salvage.

// LogRun is some entries of a copy's log, and the mark beneath them.
type LogRun struct {
	After   cell.Mark
	Entries []cell.Entry
}

// LendLog returns the first few entries that a copy has above after and through last. It returns none unless its log has last.
func (e *Engine) LendLog(id cell.ID, after cell.Position, last cell.Mark) LogRun {
	_, saved := e.Copy(id)
	from, ok := saved.Log.At(max(after, saved.Log.Beneath.Position))
	if !ok {
		return LogRun{}
	}
	return LogRun{from, e.ReadBetween(id, from, last)}
}

// Encode lays a run out as the log does.
func (r LogRun) Encode() []byte {
	w := codec.Writer(nil)
	(&op{kind: opAppend, prev: r.After, entries: r.Entries}).code(&w)
	return w.Buffer()
}

// DecodeLogRun undoes Encode.
func DecodeLogRun(data []byte) (LogRun, error) {
	o, err := decodeOp(data)
	if err != nil {
		return LogRun{}, err
	}
	return LogRun{o.prev, o.entries}, nil
}

// Mend offers a copy the result of a state.Salvage. Only the copy's own goroutine may replace its state, and
// does so when it next asks whether the copy is Sound.
func (e *Engine) Mend(id cell.ID, salvaged *state.Snapshot) { e.copies[id].salvaged.Store(salvaged) }

func (c *Copy) installSalvaged() {
	if s := c.salvaged.Swap(nil); s != nil && !s.Spent() && s.Mends() {
		if err := c.Install(s); err != nil {
			c.engine.opts.Log.Warn("could not install a salvaged state", "cell", c.id, "error", err)
		}
	}
}
