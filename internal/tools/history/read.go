package history

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Cell is everything that a run's clients recorded about one cell.
type Cell struct {
	ID      cell.ID
	Run     Run
	Regions cell.Regions
	// Sites has the names that the attempts' sites index.
	Sites []string
	// Machines counts the clocks that timed the attempts.
	Machines int
	Attempts []Attempt
	// Markets has records of the commerce workload, as JSON. Their accounts are in any cells.
	Markets [][]byte
}

type clientFile struct {
	footer
	path string
	body []byte
}

// ReadCell reads a cell's files. It fails unless every client's is there and
// whole, because a write that went unrecorded would look like the server's fault.
func ReadCell(dir string, id cell.ID) (*Cell, error) {
	files, err := readFiles(dir, id)
	if err != nil {
		return nil, err
	}
	for i, f := range files {
		if f.Index != i || f.Count != len(files) {
			return nil, fmt.Errorf("%s needs one file from each of %d clients, and has %d", cellDir(dir, id), f.Count, len(files))
		}
	}
	return join(id, files)
}

// ReadShare reads a cell's files from whichever clients wrote to dir. That is
// enough to measure their traffic, but not to judge the cell.
func ReadShare(dir string, id cell.ID) (*Cell, error) {
	files, err := readFiles(dir, id)
	if err != nil {
		return nil, err
	}
	return join(id, files)
}

func join(id cell.ID, files []clientFile) (*Cell, error) {
	total := 0
	for _, f := range files {
		total += f.Attempts
	}
	c := &Cell{ID: id, Run: files[0].Run, Regions: files[0].Regions, Attempts: make([]Attempt, 0, total)}
	// The first client of each machine sets that machine's origin, which makes
	// the times of all its clients exactly comparable.
	var firsts []Client
	for _, f := range files {
		machine := slices.IndexFunc(firsts, func(first Client) bool { return first.Machine == f.Machine })
		if machine < 0 {
			machine, firsts = len(firsts), append(firsts, f.Client)
		}
		if err := c.add(f, uint16(machine), f.Origin-firsts[machine].Origin); err != nil {
			return nil, fmt.Errorf("%s: %w", f.path, err)
		}
	}
	c.Machines = len(firsts)
	return c, nil
}

func readFiles(dir string, id cell.ID) ([]clientFile, error) {
	folder := cellDir(dir, id)
	names, err := os.ReadDir(folder)
	if err != nil {
		return nil, fmt.Errorf("read the record: %w", err)
	}
	var files []clientFile
	for _, name := range names {
		if filepath.Ext(name.Name()) != ".rec" {
			continue
		}
		path := filepath.Join(folder, name.Name())
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read the record: %w", err)
		}
		f, err := split(data)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		f.path = path
		files = append(files, f)
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%s holds no record", folder)
	}
	slices.SortFunc(files, func(a, b clientFile) int { return a.Index - b.Index })
	for _, f := range files {
		if f.Run != files[0].Run || f.Cell != id {
			return nil, fmt.Errorf("%s belongs to another run or cell", f.path)
		}
	}
	return files, nil
}

func split(data []byte) (f clientFile, err error) {
	data, begins := bytes.CutPrefix(data, []byte(magic))
	data, ends := bytes.CutSuffix(data, []byte(magic))
	if !begins && len(data) > 0 {
		return f, errors.New("not a history file of this version")
	}
	if !ends || len(data) < 4 {
		return f, errors.New("cut short: its load did not finish, or the copy is incomplete")
	}
	end := len(data) - 4
	start := end - int(binary.BigEndian.Uint32(data[end:]))
	if start < 0 || json.Unmarshal(data[start:end], &f.footer) != nil || f.Attempts < 0 || f.Attempts > start {
		return f, codec.ErrMalformed
	}
	f.body = data[:start]
	return f, nil
}

func (c *Cell) add(f clientFile, machine uint16, shift time.Duration) error {
	sites := make([]Site, len(f.Sites))
	for i, name := range f.Sites {
		if !slices.Contains(c.Sites, name) {
			c.Sites = append(c.Sites, name)
		}
		sites[i] = Site(slices.Index(c.Sites, name))
	}
	r := codec.Reader(f.body)
	for range f.Attempts {
		var a Attempt
		codeAttempt(&r, &a)
		if a.Op == market {
			var record []byte
			codec.Bytes(&r, &record)
			c.Markets = append(c.Markets, record)
			continue
		}
		if int(max(a.From, a.Site)) >= len(sites) || a.Op > Cancel || a.Code >= Codes {
			return codec.ErrMalformed
		}
		a.From, a.Site, a.Machine = sites[a.From], sites[a.Site], machine
		a.Due, a.Sent, a.Received = a.Due+shift, a.Sent+shift, a.Received+shift
		c.Attempts = append(c.Attempts, a)
	}
	return r.Done()
}
