package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/internal/sys/filelock"
)

// StampFile is the file in a data folder that says whose it is.
const StampFile = "node.json"

// AdmitFile is the empty file by which an operator vouches for a data folder of an earlier release. It goes once the folder is let in.
const AdmitFile = "admit"

// Format 1 had no incarnation and no checksum. Formats 2 to 4 have the same fields, and differ in the programs that
// refuse them. The folder of a cluster at version.V1 has 4, the last that b12e7723 reads, and any later one has 5.
const firstVersionFormat, versionedFormat = 4, 5

// The reasons for which Claim refuses a folder.
var (
	ErrInUse   = filelock.ErrHeld
	ErrForeign = errors.New("it is not this node's")
)

// folderStamp is the content of StampFile.
type folderStamp struct {
	Format int `json:"format"`
	owner
	Incarnation incarnation.Stamp `json:"incarnation"`
	// Checksum covers Incarnation. One that damage had made later would supersede the whole cluster.
	Checksum uint32 `json:"crc32"`
}

func checksum(s incarnation.Stamp) uint32 {
	text := fmt.Appendf(nil, "%d %d", uint64(s.ID), s.SupersededBy)
	if len(s.Strangers)+len(s.Boots)+len(s.Awaited) > 0 {
		text = fmt.Append(text, s.Strangers, s.Boots, s.Awaited)
	}
	if s.Version != 0 {
		text = fmt.Appendf(text, " version %d", s.Version)
	}
	return crc32.ChecksumIEEE(text)
}

func ownerOf(cluster string, self config.Node) owner {
	return owner{cluster, self.Role, self.Name, self.ID}
}

type owner struct {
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
	folder, _, err := claim(dir, ownerOf(cluster, self))
	return folder, err
}

func claim(dir string, o owner) (_ io.Closer, stamp folderStamp, _ error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, stamp, fmt.Errorf("data folder: %w", err)
	}
	// The lock is on the folder itself, so there is no lock file to go stale.
	folder, err := filelock.Try(dir, os.O_RDONLY)
	if err != nil {
		return nil, stamp, fmt.Errorf("data folder %s: %w", dir, err)
	}
	stamp, err = readStamp(dir, o)
	if _, absent := os.Stat(filepath.Join(dir, AdmitFile)); absent == nil {
		stamp.Incarnation.Vouched = stamp.Incarnation.ID == incarnation.Unstamped
	}
	if err != nil {
		return nil, stamp, fmt.Errorf("data folder %s: %w", dir, errors.Join(err, folder.Close()))
	}
	return folder, stamp, nil
}

func readStamp(dir string, want owner) (none folderStamp, _ error) {
	text, err := os.ReadFile(filepath.Join(dir, StampFile))
	if errors.Is(err, fs.ErrNotExist) {
		return folderStamp{Format: firstVersionFormat}, adopt(dir, want)
	}
	if err != nil {
		return none, err
	}
	var got folderStamp
	switch err := json.Unmarshal(text, &got); {
	case err != nil:
		return none, fmt.Errorf("%s is damaged: %w", StampFile, err)
	case got.Format < 1 || got.Format > versionedFormat:
		return none, fmt.Errorf("it has format %d, and this program reads formats 1 to %d", got.Format, versionedFormat)
	case got.owner != want:
		return none, fmt.Errorf("%w: it belongs to %s %q (id %d) of cluster %q, and this is %s %q (id %d) of cluster %q",
			ErrForeign, got.Role, got.Name, got.ID, got.Cluster, want.Role, want.Name, want.ID, want.Cluster)
	case got.Format == 1 && got.Checksum == 0:
		return folderStamp{Format: 1, Incarnation: incarnation.Stamp{ID: incarnation.Unstamped}}, nil
	case got.Checksum != checksum(got.Incarnation):
		return none, fmt.Errorf("%s is damaged: it fails its checksum", StampFile)
	case got.Incarnation.Version > version.Newest:
		return none, fmt.Errorf("its cluster has been finalized at version %d, and this program supports up to %d", got.Incarnation.Version, version.Newest)
	}
	return got, nil
}

func writeStamp(dir string, o owner, s incarnation.Stamp) error {
	format := firstVersionFormat
	if s.Version > version.V1 {
		format = versionedFormat
	}
	text, err := json.Marshal(folderStamp{format, o, s, checksum(s)})
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(dir, StampFile), append(text, '\n'), 0o600)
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
	if err := writeStamp(dir, o, incarnation.Stamp{}); err != nil {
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
