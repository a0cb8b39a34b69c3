package rollout

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/internal/sys/filelock"
)

// step is how far a node has got. One that has none is on the old program.
type step string

const (
	// begun is saved before the command starts, so the node may be on either program, or stopped.
	begun step = "begun"
	ran   step = "ran"
	// passed says that its wave has been watched, and did well.
	passed step = "passed"
)

// record is what a rollout needs to go on after an interruption. Each field is saved before the change that it tells of.
type record struct {
	// Owner is the name under which it asks for changes, by which it knows its own holds.
	Owner   string          `json:"owner"`
	Command string          `json:"command"`
	Steps   map[string]step `json:"steps"`
	Trial   canary          `json:"canary"`
	// Earlier names the nodes that have had another command, in a rollout that this one took over.
	Earlier []string `json:"earlier,omitempty"`
	// Usual has the shares of requests that failed before it began.
	Usual byCell `json:"usual"`
	// Failure says why it has stopped, and Suspects names the nodes that showed it.
	Failure  string   `json:"failure,omitempty"`
	Suspects []string `json:"suspects,omitempty"`
	// Evacuated is the site of suspects that could not be undone.
	Evacuated string `json:"evacuated,omitempty"`
	// Pinned counts the canary cells that its moves have pinned.
	Pinned int `json:"pinned,omitempty"`

	path  string
	write writeFile
	lock  io.Closer
	// finished says that nothing is left to go on with.
	finished bool
}

type writeFile func(path string, content []byte, mode fs.FileMode) error

// openRecord locks and reads the record at a path, or begins one.
func openRecord(path, by string, write writeFile) (*record, error) {
	lock, err := filelock.Try(path+".lock", os.O_CREATE)
	if errors.Is(err, filelock.ErrHeld) {
		return nil, fmt.Errorf("%w, and has %s open", ErrBusy, path)
	} else if err != nil {
		return nil, fmt.Errorf("%w; give --record a path that can be written", err)
	}
	if write == nil {
		write = atomicfile.Write
	}
	r := &record{path: path, write: write, lock: lock}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		r.Owner, r.Steps = fmt.Sprintf("%s%s by %s", failover.RolloutPrefix, rand.Text()[:6], by), map[string]step{}
		err = r.save()
	} else if err == nil {
		err = json.Unmarshal(text, r)
	}
	if err == nil && (!strings.HasPrefix(r.Owner, failover.RolloutPrefix) || r.Steps == nil || slices.ContainsFunc(r.Trial.Cells, func(id int) bool { return id < 0 || id >= cell.Count })) {
		err = errors.New("no rollout has written it")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("the record %s: %w", path, err), lock.Close())
	}
	return r, nil
}

func (r *record) save() error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return r.write(r.path, text, 0o600)
}

// close removes a record that has nothing to go on with.
func (r *record) close() (err error) {
	if r.finished || r.Command == "" {
		err = os.Remove(r.path)
	}
	return errors.Join(err, r.lock.Close())
}

func (r *record) mark(w wave, s step) {
	for _, n := range w {
		r.Steps[n.Name] = s
	}
}
