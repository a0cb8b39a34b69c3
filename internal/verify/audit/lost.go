package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/kv"
)

const (
	lostFolder, lostSuffix = "lost", ".aside"
	// maxLostWrites bounds the writes in one Report.
	maxLostWrites = 256
)

// Loss is what one store held of the writes that one force gave up.
type Loss struct {
	Cell cell.ID `json:"cell"`
	cell.Force
	// Last is where the store's log ended, and At when it learnt of the force.
	Last cell.Mark `json:"last"`
	At   time.Time `json:"at"`
	// Unlisted counts the log entries in between that it could not read.
	Unlisted uint64 `json:"unlisted"`
	// Listed has the runs of entries that it could. With none, they are taken to be the last ones.
	Listed []Run       `json:"listed,omitempty"`
	Writes []LostWrite `json:"writes"`
}

// Run is the positions above After, through Last.
type Run struct {
	After cell.Position `json:"after"`
	Last  cell.Position `json:"last"`
}

// Runs returns the positions whose writes are listed.
func (l Loss) Runs() []Run {
	if l.Listed == nil {
		return []Run{{l.Kept.Position + cell.Position(l.Unlisted), l.Last.Position}}
	}
	return l.Listed
}

// LostWrite is a row of the application's first table that a force took away, by column.
// Under "mark" it has the log entry that made it.
type LostWrite map[string]json.RawMessage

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
		loss, err := readLoss(path)
		if err != nil {
			skipped(path, err)
			continue
		}
		l.all = append(l.all, loss)
	}
	return l
}

func readLoss(path string) (loss Loss, err error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return loss, err
	}
	err = json.Unmarshal(encoded, &loss)
	return loss, err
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
	encoded, _ := json.Marshal(loss) // No field can fail.
	path := filepath.Join(l.dir, fmt.Sprintf("%03d-%d%s", loss.Cell, loss.Epoch, lostSuffix))
	if err := errors.Join(atomicfile.SyncDir(filepath.Dir(l.dir)), atomicfile.Write(path, encoded, 0o600)); err != nil {
		return loss, err
	}
	l.all = append(l.all, loss)
	return loss, nil
}

func (l *Losses) list(lost replica.Lost) Loss {
	loss := Loss{Cell: lost.Cell, Force: lost.Force, Last: lost.Last, At: time.Now().UTC()}
	var listed cell.Position
	for mark, e := range lost.Entries {
		writes, err := l.rows(mark, e.Changes)
		loss.Writes = append(loss.Writes, writes...)
		if err != nil {
			continue
		}
		if n := len(loss.Listed); n > 0 && loss.Listed[n-1].Last+1 == mark.Position {
			loss.Listed[n-1].Last++
		} else {
			loss.Listed = append(loss.Listed, Run{mark.Position - 1, mark.Position})
		}
		listed++
	}
	loss.Unlisted = uint64(lost.Last.Position - min(lost.Last.Position, lost.Kept.Position+listed))
	return loss
}

// rows returns those that one entry wrote.
func (l *Losses) rows(mark cell.Mark, changes kv.Changes) (writes []LostWrite, failure error) {
	if len(l.tables) == 0 {
		return nil, errors.New("the application has no table")
	}
	table := l.tables[0]
	err := changes.Each(func(key, value []byte) {
		if len(value) == 0 {
			return
		}
		row, err := table.Row(key, value)
		failure = errors.Join(failure, err)
		if row == nil || err != nil {
			return
		}
		w := LostWrite{}
		for i, column := range table.Columns {
			w[column], _ = json.Marshal(row[i]) // No type of column can fail.
		}
		w["mark"], _ = json.Marshal(mark)
		writes = append(writes, w)
	})
	return writes, errors.Join(failure, err)
}

// Latest returns when writes were last set aside, or the zero Time.
func (l *Losses) Latest() (at time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, loss := range l.all {
		if loss.At.After(at) {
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
	if len(loss.Writes) <= maxLostWrites {
		return &loss, Page{Loss: p.Loss + 1}
	}
	loss.Writes = loss.Writes[:maxLostWrites]
	return &loss, Page{p.Loss, p.Write + maxLostWrites}
}
