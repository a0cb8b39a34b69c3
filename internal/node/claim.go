package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

// StampFile is the file in a data folder that says whose it is.
const StampFile = "node.json"

const stampFormat = 1

// The reasons for which Claim refuses a folder.
var (
	ErrInUse   = errors.New("another process is using it")
	ErrForeign = errors.New("it is not this node's")
)

// owner is the content of StampFile.
type owner struct {
	Format  int         `json:"format"`
	Cluster string      `json:"cluster"`
	Role    cell.Role   `json:"role"`
	Name    string      `json:"name"`
	ID      cell.NodeID `json:"id"`
}

// Claim takes dir as the data folder of one node of a cluster, until the result
// is closed or the process ends. A missing or empty folder becomes the node's.
// Any other is refused, untouched, with ErrForeign or ErrInUse: a store that
// ran on another's log would vouch for writes that it never had.
func Claim(dir, cluster string, self config.Node) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("data folder: %w", err)
	}
	// The lock is on the folder itself, so there is no lock file to go stale.
	folder, err := os.Open(dir)
	if err != nil {
		return nil, fmt.Errorf("data folder: %w", err)
	}
	err = unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	switch {
	case errors.Is(err, unix.EWOULDBLOCK):
		err = ErrInUse
	case err == nil:
		err = checkOwner(dir, owner{stampFormat, cluster, self.Role, self.Name, self.ID})
	}
	if err != nil {
		return nil, fmt.Errorf("data folder %s: %w", dir, errors.Join(err, folder.Close()))
	}
	return folder, nil
}

func checkOwner(dir string, want owner) error {
	text, err := os.ReadFile(filepath.Join(dir, StampFile))
	if errors.Is(err, fs.ErrNotExist) {
		return adopt(dir, want)
	}
	if err != nil {
		return err
	}
	var got owner
	switch err := json.Unmarshal(text, &got); {
	case err != nil:
		return fmt.Errorf("%s is damaged: %w", StampFile, err)
	case got.Format != want.Format:
		return fmt.Errorf("it has format %d, and this program reads format %d", got.Format, want.Format)
	case got != want:
		return fmt.Errorf("%w: it belongs to %s %q (id %d) of cluster %q, and this is %s %q (id %d) of cluster %q",
			ErrForeign, got.Role, got.Name, got.ID, got.Cluster, want.Role, want.Name, want.ID, want.Cluster)
	}
	return nil
}

// adopt stamps a folder that holds no data.
func adopt(dir string, o owner) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, e := range entries {
		// A fresh file system has lost+found, and a crash here leaves a hidden file.
		if e.Name() != "lost+found" && !strings.HasPrefix(e.Name(), ".") {
			return fmt.Errorf("%w: it holds %q but no %s; use an empty folder", ErrForeign, e.Name(), StampFile)
		}
	}
	text, err := json.Marshal(o)
	if err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(dir, StampFile), append(text, '\n'), 0o600); err != nil {
		return err
	}
	// The folder and its parent may both be new, and all that the node later
	// syncs would vanish with them in a power loss.
	parent := filepath.Dir(dir)
	for _, above := range []string{parent, filepath.Dir(parent)} {
		if err := atomicfile.SyncDir(above); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}
