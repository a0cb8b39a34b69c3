package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

// A Loss is kept as JSON. Its first field is the CRC-32 of all the bytes after that field. A file without one is taken as it is.
const checksumField = `{"crc32":`

var errLossDamaged = errors.New("the list is not as it was written")

func checksumOver(rest []byte) []byte {
	return fmt.Appendf(nil, `%s"%08x"`, checksumField, crc32.ChecksumIEEE(rest))
}

func encodeLoss(loss Loss) []byte {
	encoded, _ := json.Marshal(loss) // No field can fail.
	return fmt.Appendf(checksumOver(encoded[1:]), ",%s", encoded[1:])
}

func readLoss(disk vfs.FS, path string) (loss Loss, err error) {
	encoded, err := files.ReadFile(disk, path)
	if err != nil {
		return loss, err
	}
	if first, rest, _ := bytes.Cut(encoded, []byte(",")); bytes.HasPrefix(first, []byte(checksumField)) && !bytes.Equal(first, checksumOver(rest)) {
		return loss, errLossDamaged
	}
	err = json.Unmarshal(encoded, &loss)
	return loss, err
}

func (l *Losses) pathOf(loss Loss) string {
	return filepath.Join(l.dir, fmt.Sprintf("%03d-%d%s", loss.Cell, loss.Epoch, lostSuffix))
}

func (l *Losses) write(loss Loss) error {
	return atomicfile.Write(l.pathOf(loss), encodeLoss(loss), 0o600)
}

// Mend writes again each list that the disk does not give back, and returns what was wrong. One that is
// gone stays so, since the operator may delete them.
func (l *Losses) Mend() (faults error) {
	l.mu.Lock()
	all := l.all
	l.mu.Unlock()
	for _, loss := range all {
		found, err := readLoss(files.FromDisk(vfs.Default), l.pathOf(loss))
		if errors.Is(err, fs.ErrNotExist) || err == nil && bytes.Equal(encodeLoss(found), encodeLoss(loss)) {
			continue
		}
		faults = errors.Join(faults, fmt.Errorf("%s: %w", l.pathOf(loss), cmp.Or(err, errLossDamaged)), l.write(loss))
	}
	return faults
}
