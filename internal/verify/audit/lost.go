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

	"github.com/ferrowise/cellgate/internal/atomicfile"
	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/replica"
	"github.com/ferrowise/cellgate/wallet"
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
	Unlisted uint64      `json:"unlisted"`
	Writes   []LostWrite `json:"writes"`
}

// LostWrite is a ledger entry that a force took away.
type LostWrite struct {
	// Mark is the log entry that made it.
	Mark    cell.Mark `json:"mark"`
	Account string    `json:"account"`
	Version uint64    `json:"version"`
	Kind    string    `json:"kind"`
	Key     string    `json:"key"`
	// Amount is negative for money going out.
	Amount       int64     `json:"amount"`
	Counterparty string    `json:"counterparty"`
	Time         time.Time `json:"time"`
}

// Losses keeps a store's lost writes, in a file for each cell and force. It is safe
// for concurrent use.
type Losses struct {
	dir string

	// mu guards all, which only grows, so that a Page keeps its meaning.
	mu  sync.Mutex
	all []Loss
}

// OpenLosses reads the lost writes in a store's data folder. A file that cannot be
// read is passed to skipped, and stays where it is.
func OpenLosses(dataDir string, skipped func(path string, err error)) *Losses {
	l := &Losses{dir: filepath.Join(dataDir, lostFolder)}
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
	loss := list(lost)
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

func list(lost replica.Lost) Loss {
	loss := Loss{Cell: lost.Cell, Force: lost.Force, Last: lost.Last, At: time.Now().UTC()}
	var listed cell.Position
	for mark, e := range lost.Entries {
		err := wallet.Posted(e.Changes, func(account string, line wallet.Entry) {
			loss.Writes = append(loss.Writes, LostWrite{
				mark, account, line.Version, line.Kind.String(), line.Key, line.Amount, line.Counterparty, time.UnixMicro(line.UnixMicro).UTC(),
			})
		})
		if err == nil {
			listed++
		}
	}
	loss.Unlisted = uint64(lost.Last.Position - min(lost.Last.Position, lost.Kept.Position+listed))
	return loss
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
