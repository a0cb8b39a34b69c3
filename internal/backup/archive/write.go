package archive

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// SeqsPerCut spaces the numbers of bundles, which start from that of the latest cut.
const SeqsPerCut = 64

// Piece is a run of committed entries of one cell.
type Piece struct {
	Cell cell.ID
	// Beneath is the entry just beneath Entries, and Prev the bundle that ends with it, if any.
	Beneath cell.Mark
	Prev    string
	Entries []cell.Entry
}

func codePiece(c *codec.Coder, p *Piece) {
	codec.Uint(c, &p.Cell)
	cell.CodeMark(c, &p.Beneath)
	codec.String(c, &p.Prev)
	codec.Slice(c, &p.Entries, math.MaxInt32, cell.CodeEntry)
}

func codeBundle(pieces *[]Piece) func(*codec.Coder) {
	return func(c *codec.Coder) { codec.Slice(c, pieces, cell.Count, codePiece) }
}

func (a *Archive) bundles() string { return a.ID + "/log/" }

// bundlesFrom sorts just beneath the bundles numbered seq.
func (a *Archive) bundlesFrom(seq uint64) string { return a.bundles() + numbered(seq, 3) }

func (a *Archive) seqInName(bundle string) uint64 {
	seq, _ := parseNumbered(strings.TrimPrefix(bundle, a.bundles()))
	return seq
}

// PutBundle stores at most one piece for each cell, and returns the object's name.
func (a *Archive) PutBundle(ctx context.Context, seq uint64, pieces []Piece) (string, error) {
	name := a.bundlesFrom(seq) + "-" + randomName()
	return name, a.putPrivate(ctx, name, encode(codeBundle(&pieces)))
}

func (a *Archive) allSnapshots() string { return a.ID + "/snapshots/" }

func (a *Archive) snapshots(id cell.ID) string { return fmt.Sprintf("%s%03d/", a.allSnapshots(), id) }

func (a *Archive) snapshotsFrom(id cell.ID, seq uint64) string {
	return fmt.Sprintf("%s%016x", a.snapshots(id), seq)
}

// NameSnapshot returns a name for a new snapshot.
func (a *Archive) NameSnapshot(id cell.ID, seq uint64) string {
	return a.snapshotsFrom(id, seq) + "-" + randomName()
}

func partName(snapshot string, part uint64) string { return fmt.Sprintf("%s/%06d", snapshot, part) }

// ownPartName differs if the snapshot has segments. An earlier release then misses the part, and cannot take the hot state for the whole.
func ownPartName(s *msg.Snapshot, part uint64) string {
	if s.Segments > 0 {
		return partName(s.Name, part) + "-hot"
	}
	return partName(s.Name, part)
}

// PutPart stores the next keys of a snapshot, which come in order, and after any list of segments. Parts count from zero.
func (a *Archive) PutPart(ctx context.Context, s *msg.Snapshot, part uint64, keys kv.Changes) error {
	return a.putPrivate(ctx, ownPartName(s, part), keys)
}
