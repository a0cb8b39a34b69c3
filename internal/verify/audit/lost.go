package audit

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/timer"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/kv"
)

const (
	lostFolder, lostSuffix = "lost", ".aside"
	// A Report has at most maxLostWrites, and none after the one that passes maxLostBytes.
	maxLostWrites, maxLostBytes = 256, 1 << 20
)

var errNoTable = errors.New("the application has no table")

// Loss is what one store held of the writes that one force gave up, or may have.
type Loss struct {
	Cell cell.ID `json:"cell"`
	cell.Force
	// Log, Last and Since are as in replica.Lost. Earlier releases kept only Last. At is when the store learnt of the force.
	Log   cell.Span  `json:"log,omitzero"`
	Last  cell.Mark  `json:"last"`
	Since cell.Epoch `json:"since,omitempty"`
	At    time.Time  `json:"at"`
	// Unlisted counts the log entries after Kept that it could not read.
	Unlisted uint64 `json:"unlisted"`
	// Listed has the runs of entries that it could. With none, they are taken to be the last ones.
	Listed []Run `json:"listed,omitempty"`
	// Rowless has those of them that changed the application's state in a way that no row shows.
	Rowless []Run `json:"rowless,omitempty"`
	// PlanFrom is the position of the first marker among them that is later than Pair's, or zero.
	PlanFrom cell.Position `json:"plan_from,omitempty"`
	// Pair is as in replica.Lost, or zero if the store did not say.
	Pair cell.Epoch `json:"pair,omitempty"`
	// Unpaired says that the store was not of that pair, whose logs may have gone further.
	Unpaired bool `json:"unpaired,omitempty"`
	// Restarted and OfThree are as in replica.Lost.
	Restarted bool `json:"restarted,omitempty"`
	OfThree   bool `json:"of_three,omitempty"`
	// Missed is an earlier release's word that the list is of a whole log, for any forces before Epoch.
	Missed bool        `json:"missed,omitempty"`
	Writes []LostWrite `json:"writes"`
}

// Empty reports whether the force is known to have kept all of the store's log.
func (l Loss) Empty() bool { return l.Last == l.Kept }

// Run is the positions above After, through Last.
type Run struct {
	After cell.Position `json:"after"`
	Last  cell.Position `json:"last"`
}

// extend adds a position above all the runs.
func extend(runs []Run, p cell.Position) []Run {
	if n := len(runs); n > 0 && runs[n-1].Last+1 == p {
		runs[n-1].Last++
		return runs
	}
	return append(runs, Run{p - 1, p})
}

// Runs returns the positions whose writes are listed.
func (l Loss) Runs() []Run {
	if l.Listed == nil {
		return []Run{{l.Kept.Position + cell.Position(l.Unlisted), l.Last.Position}}
	}
	return l.Listed
}

// LostWrite is a row of the application's first table that a force took away, by column.
// Under "mark" it has the log entry that made it, unless that has been trimmed.
type LostWrite map[string]json.RawMessage

// rowOf returns the row that a change gives a table, or nil. An empty value deletes its key.
func rowOf(table cellgate.Table, key, value []byte) (LostWrite, error) {
	if len(key) == 0 || key[0] < kv.FirstKeyByte {
		return nil, nil // The application knows none of Cellgate's own keys.
	}
	var row []any
	var err error
	if len(value) > 0 {
		row, err = table.Row(key, value)
	} else if table.Deleted != nil {
		row, err = table.Deleted(key)
	}
	if row == nil || err != nil {
		return nil, err
	}
	w := LostWrite{}
	for i, column := range table.Columns {
		w[column], _ = json.Marshal(row[i]) // No type of column can fail.
	}
	return w, nil
}

func (w LostWrite) size() (bytes int) {
	for _, value := range w {
		bytes += len(value)
	}
	return bytes
}

// Mark returns the log entry that made the write.
func (w LostWrite) Mark() (m cell.Mark, err error) {
	err = json.Unmarshal(w["mark"], &m)
	return m, err
}

// Losses keeps a store's lost writes, in a file for each cell and force. It is safe
// for concurrent use.
type Losses struct {
	dir    string
	tables []cellgate.Table

	// mu guards all, which only grows, so that a Page keeps its meaning.
	mu  sync.Mutex
	all []Loss
}

// OpenLosses reads the lost writes in a store's data folder. A file that cannot be
// read is passed to skipped, and stays where it is.
func OpenLosses(dataDir string, tables []cellgate.Table, skipped func(path string, err error)) *Losses {
	l := &Losses{dir: filepath.Join(dataDir, lostFolder), tables: tables}
	files, err := os.ReadDir(l.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		skipped(l.dir, err)
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != lostSuffix {
			continue
		}
		path := filepath.Join(l.dir, file.Name())
		loss, err := readLoss(vfs.Default, path)
		if err != nil {
			skipped(path, err)
			continue
		}
		l.all = append(l.all, loss)
	}
	return l
}

// Keep lists the writes in lost entries, and returns once the list is durable.
func (l *Losses) Keep(lost replica.Lost) (Loss, error) {
	loss := l.list(lost)
	l.mu.Lock()
	defer l.mu.Unlock()
	// A crash before the record was saved brings the same entries again, or fewer.
	if i := slices.IndexFunc(l.all, func(o Loss) bool { return o.Cell == loss.Cell && o.Epoch == loss.Epoch }); i >= 0 {
		return l.all[i], nil
	}
	if err := os.MkdirAll(l.dir, 0o700); err != nil {
		return loss, err
	}
	if err := errors.Join(atomicfile.SyncDir(filepath.Dir(l.dir)), l.write(loss)); err != nil {
		return loss, err
	}
	l.all = append(l.all, loss)
	return loss, nil
}

func (l *Losses) list(lost replica.Lost) Loss {
	loss := Loss{Cell: lost.Cell, Force: lost.Force, Log: lost.Log, Last: lost.Last, Since: lost.Since, Pair: lost.Pair, Unpaired: !lost.Paired, Restarted: lost.Restarted, OfThree: lost.OfThree, At: time.Now().UTC()}
	var listed cell.Position
	for mark, e := range lost.Entries {
		if beneath, _ := lost.Log.At(mark.Position - 1); lost.Closed && loss.PlanFrom == 0 && mark.Epoch > max(beneath.Epoch, lost.Pair) && len(e.Changes)+len(e.Digest) == 0 {
			loss.PlanFrom = mark.Position
		}
		writes, rowless, err := l.rows(mark, e.Changes)
		loss.Writes = append(loss.Writes, writes...)
		if err != nil {
			continue
		}
		if rowless {
			loss.Rowless = extend(loss.Rowless, mark.Position)
		}
		loss.Listed = extend(loss.Listed, mark.Position)
		if mark.Position > lost.Kept.Position {
			listed++
		}
	}
	loss.Unlisted = uint64(lost.Last.Position - min(lost.Last.Position, lost.Kept.Position+listed))
	return loss
}

// rows returns those that one entry wrote or deleted, and whether it also did something that they do not show.
func (l *Losses) rows(mark cell.Mark, changes kv.Changes) (writes []LostWrite, rowless bool, failure error) {
	if len(l.tables) == 0 {
		return nil, false, errNoTable
	}
	changed, omits := false, l.tables[0].Omits
	err := changes.Each(func(key, value []byte) {
		if replica.IsAppKey(key) && !timer.IsClock(key) {
			changed, rowless = true, rowless || omits != nil && key[0] >= kv.FirstKeyByte && omits(key, value)
		}
		w, err := rowOf(l.tables[0], key, value)
		failure = errors.Join(failure, err)
		if w != nil {
			w["mark"], _ = json.Marshal(mark)
			writes = append(writes, w)
		}
	})
	return writes, rowless || changed && writes == nil, errors.Join(failure, err)
}

// Latest returns when writes were last set aside, or the zero Time.
func (l *Losses) Latest() (at time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, loss := range l.all {
		if loss.At.After(at) && !loss.Empty() {
			at = loss.At
		}
	}
	return at
}

// page returns a loss with the next few of its writes, and the page after that. It
// returns nil past the last one.
func (l *Losses) page(p Page) (*Loss, Page) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.Loss >= uint(len(l.all)) {
		return nil, p
	}
	loss := l.all[p.Loss]
	loss.Writes = loss.Writes[min(p.Write, uint(len(loss.Writes))):]
	if p.Write > 0 {
		loss.Rowless = nil // It may be long, and came with the first part.
	}
	n := 0
	for bytes := 0; n < min(len(loss.Writes), maxLostWrites) && bytes < maxLostBytes; n++ {
		bytes += loss.Writes[n].size()
	}
	if n == len(loss.Writes) {
		return &loss, Page{Loss: p.Loss + 1}
	}
	loss.Writes = loss.Writes[:n]
	return &loss, Page{p.Loss, p.Write + uint(n)}
}
