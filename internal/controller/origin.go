package controller

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

// originFile holds the highest origin that a member has heard, in one frame like the Raft log's.
// Only a restored cluster has one.
type originFile string

const originName = "origin"

func originIn(dir string) originFile { return originFile(filepath.Join(dir, originName)) }

// load takes a damaged file for none, as in an empty folder. The stores and the other members have theirs.
func (f originFile) load(log *slog.Logger) (cell.Epoch, error) {
	data, err := os.ReadFile(string(f))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	records, _ := splitFrames(data)
	if len(records) != 1 || len(records[0]) != 8 {
		log.Warn("the restored cluster's origin is damaged; the stores and the other members will supply it", "file", string(f))
		return 0, nil
	}
	return cell.Epoch(binary.LittleEndian.Uint64(records[0])), nil
}

func (f originFile) save(origin cell.Epoch) error {
	return atomicfile.Write(string(f), appendFrame(nil, binary.LittleEndian.AppendUint64(nil, uint64(origin))), privateFileMode)
}
