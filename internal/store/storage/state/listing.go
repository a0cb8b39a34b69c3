package state

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// A snapshot travels as one stream: the length of a listing in four bytes, the
// listing, and then the contents of each file that it names.
const (
	streamVersion = 3
	lengthBytes   = 4
	// maxListingBytes is enough for about ten million tables, or 80 TB.
	maxListingBytes = 256 << 20
	tableSuffix     = ".sst"
)

// fileName matches the files of a Pebble checkpoint, and no path.
var fileName = regexp.MustCompile(`^([0-9]{1,20}\.sst|(MANIFEST|OPTIONS)-[0-9]{1,20}|marker\.[A-Za-z0-9.-]{1,80})$`)

type listing struct {
	cell cell.ID
	// end is set if the stream is a difference. Its files are then the deltas that
	// lead there, oldest first, and not a database. In either case all the sealed files follow.
	end   Point
	files []listedFile
}

type listedFile struct {
	name string
	size int64
	// identity is the same for a table in every snapshot that has it.
	identity uint64
	// held says that the receiver has the file already. It does not travel.
	held bool
}

func (l *listing) isDifference() bool { return l.end != Point{} }

func (f listedFile) isTable() bool {
	return strings.HasSuffix(f.name, tableSuffix) || strings.HasPrefix(f.name, "delta-") || f.isSealed()
}

func (f listedFile) isSealed() bool {
	_, ok := parseSealed(f.name)
	return ok
}

// sealedFile has a name that says what it holds, in any copy.
type sealedFile struct {
	// A run's range is of volumes, and not of positions. A kept file's is a part of its hash.
	segment.Name
	kind sealedKind
}

// sealedKind tells a segment from a run of the index of cold keys, and from a kept file of an inherited volume.
type sealedKind uint8

const (
	aSegment sealedKind = iota
	aRun
	aKeptFile
)

func parseSealed(file string) (sealedFile, bool) {
	if above, through, digest, ok := index.ParseFile(file); ok {
		return sealedFile{segment.Name{From: cell.Position(above), To: cell.Position(through), Digest: digest}, aRun}, true
	} else if high, low, ok := cold.ParseKept(file); ok {
		return sealedFile{segment.Name{From: cell.Position(high >> 1), To: cell.Position(high>>1 + 1), Digest: low}, aKeptFile}, true
	}
	n, ok := segment.ParseName(file)
	return sealedFile{Name: n}, ok
}

func (f sealedFile) overlaps(o sealedFile) bool { return f.kind == o.kind && f.Overlaps(o.Name) }

// sealedFiles lists those of a state, oldest first. If it is unopened, they are as far as they can be listed.
func (s *State) sealedFiles() []string {
	segments := s.segments()
	files, names := segments.ColdFiles(), segments.Names()
	if s.IsUnopened() {
		files, names = s.listFolder(index.IsFile), s.segmentNames()
	}
	for _, n := range names {
		files = append(files, n.String())
	}
	return append(s.keptFiles(), files...)
}

// listFolder returns the files of some kind that can be listed in the state's folder.
func (s *State) listFolder(wanted func(file string) bool) []string {
	listed, _ := s.fs.List(s.path())
	return slices.DeleteFunc(listed, func(file string) bool { return !wanted(file) })
}

func (l *listing) code(c *codec.Coder) {
	version := uint8(streamVersion)
	codec.Uint(c, &version)
	codec.Uint(c, &l.cell)
	codec.Uint(c, &l.end.Position)
	codec.Uint(c, &l.end.Stamp)
	codec.Slice(c, &l.files, math.MaxInt32, func(c *codec.Coder, f *listedFile) {
		codec.String(c, &f.name)
		codec.Int(c, &f.size)
		codec.Uint(c, &f.identity)
		if f.size < 0 || !l.allows(f.name) && !f.isSealed() {
			c.Fail()
		}
	})
	if version != streamVersion {
		c.Fail()
	}
}

func (l *listing) allows(file string) bool {
	if l.isDifference() {
		_, ok := parseDeltaTable(file)
		return ok
	}
	return fileName.MatchString(file)
}
