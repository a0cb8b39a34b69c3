package index

import (
	"math"
	"slices"

	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

// This is for those who pass runs from one copy to another.

// auditFills of a cursor take about a millisecond.
const auditFills = 4

// ParseFile tells what a run holds: the entries of the volumes above one and through another. Digests of adjacent runs add up.
func ParseFile(file string) (above, through uint32, digest uint64, ok bool) {
	n, ok := parseName(file)
	return n.from, n.to, n.digest, ok
}

// NewAudit is like Audit, for one of Files and a step at a time, and reads through the kernel's cache. A step reports whether others are left.
func (s *Set) NewAudit(file string) (step func() (more bool, err error)) {
	c := &cursor{run: s.runs[slices.Index(s.Files(), file)]}
	return func() (bool, error) {
		for range auditFills {
			c.ahead = nil
			if err := c.fill(); err != nil || len(c.ahead) == 0 {
				return false, err
			}
		}
		return true, nil
	}
}

// CheckFile verifies all of a run's checksums.
func (d Dir) CheckFile(file string) error { return d.CheckPages(file, 0, math.MaxInt) }

// CheckPages verifies the checksums of a run's footer, and of the pages that have some of its bytes.
func (d Dir) CheckPages(file string, offset int64, length int) error {
	n, _ := parseName(file)
	r, err := openRun(d.FS, d.FS.PathJoin(d.Path, file), n)
	if err != nil {
		return err
	}
	defer r.Release()
	next, end := uint64(offset)/pageBytes, min(r.pages, (uint64(offset)+uint64(length)+pageBytes-1)/pageBytes)
	for buf := make([]byte, stepPages*pageBytes); next < end; {
		unread := buf[:min(stepPages, end-next)*pageBytes]
		if err := immutable.ReadFull(r, unread, int64(next)*pageBytes); err != nil {
			return r.Failed(err)
		}
		for ; len(unread) > 0; unread, next = unread[pageBytes:], next+1 {
			if byteOrder.Uint64(unread[bodyBytes:]) != r.checksum((*page)(unread), next) {
				return r.Failed(errPage)
			}
		}
	}
	return nil
}
