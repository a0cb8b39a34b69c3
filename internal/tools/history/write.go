package history

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A record is a folder with one file for each cell and client:
//
//	cell-007/client-3.rec:  magic | attempts | footer (JSON) | footer's length (4 bytes) | magic
//
// Each file stands alone, so machines can trade them with any copying tool, and
// a file that was cut short is known by its missing end.
const (
	magic      = "cellgate history 2\n"
	flushBytes = 32 << 10
)

// Client describes one load process.
type Client struct {
	Run Run `json:"run"`
	// Index is this client's place among the run's Count clients.
	Index int `json:"index"`
	Count int `json:"count"`
	// Machine names the monotonic clock that timed the attempts, and Origin is
	// what that clock read at the run's start.
	Machine string        `json:"machine"`
	Origin  time.Duration `json:"origin"`
}

type footer struct {
	Client
	Cell     cell.ID      `json:"cell"`
	Sites    []string     `json:"sites"`
	Attempts int          `json:"attempts"`
	Regions  cell.Regions `json:"regions,omitempty"`
}

func cellDir(dir string, id cell.ID) string { return filepath.Join(dir, fmt.Sprintf("cell-%03d", id)) }

// Writer writes one client's part of a record. It is safe for concurrent use.
type Writer struct {
	// sites is replaced, never changed, so that looking a name up takes no lock.
	sites   atomic.Pointer[[]string]
	cells   [cell.Count]cellFile
	regions cell.Regions
}

type cellFile struct {
	mu       sync.Mutex
	file     *os.File
	buf      []byte
	attempts int
	err      error
}

// Create starts a client's files in dir. It refuses to overwrite a record.
func Create(dir string, client int, regions cell.Regions) (*Writer, error) {
	w := &Writer{regions: regions}
	w.sites.Store(&[]string{""})
	for id := range w.cells {
		path := filepath.Join(cellDir(dir, cell.ID(id)), fmt.Sprintf("client-%d.rec", client))
		if err := w.cells[id].create(path); err != nil {
			for i := range id {
				err = errors.Join(err, w.cells[i].file.Close(), os.Remove(w.cells[i].file.Name()))
			}
			return nil, fmt.Errorf("start the record: %w", err)
		}
	}
	return w, nil
}

func (f *cellFile) create(path string) (err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	f.buf = []byte(magic)
	f.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	return err
}

// Site returns the index of a site's name. It is zero for an empty name, and
// for any beyond the 255 that a record holds.
func (w *Writer) Site(name []byte) Site {
	for {
		known := w.sites.Load()
		for i, s := range *known {
			if s == string(name) {
				return Site(i)
			}
		}
		if len(*known) > math.MaxUint8 {
			return 0
		}
		grown := append(slices.Clone(*known), string(name))
		w.sites.CompareAndSwap(known, &grown)
	}
}

// Add records an attempt under its account's cell. Close reports any error.
func (w *Writer) Add(a *Attempt) { w.AddTo(a.Account.Cell(w.regions), a) }

// AddTo is Add for an attempt whose account has no number. It is measured, and held against no ledger.
func (w *Writer) AddTo(id cell.ID, a *Attempt) { w.cells[id].add(a, nil) }

// AddMarket keeps a market's record in a cell's file, to be judged with that cell.
func (w *Writer) AddMarket(id cell.ID, record []byte) {
	w.cells[id].add(&Attempt{Request: Request{Op: market}}, record)
}

func (f *cellFile) add(a *Attempt, record []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	c := codec.Writer(f.buf)
	codeAttempt(&c, a)
	if a.Op == market {
		codec.Bytes(&c, &record)
	}
	f.buf = c.Buffer()
	f.attempts++
	if len(f.buf) >= flushBytes {
		f.flush()
	}
}

func (f *cellFile) flush() {
	if f.err == nil {
		_, f.err = f.file.Write(f.buf)
	}
	f.buf = f.buf[:0]
}

// Close ends the files, after the last Add.
func (w *Writer) Close(client Client) (first error) {
	for id := range w.cells {
		f := &w.cells[id]
		end, err := json.Marshal(footer{client, cell.ID(id), *w.sites.Load(), f.attempts, w.regions})
		f.buf = append(binary.BigEndian.AppendUint32(append(f.buf, end...), uint32(len(end))), magic...)
		f.flush()
		err = errors.Join(err, f.err, f.file.Close())
		if err != nil && first == nil {
			first = fmt.Errorf("write the record: %w", err)
		}
	}
	return first
}
