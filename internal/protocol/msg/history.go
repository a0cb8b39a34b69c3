package msg

import (
	"strings"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// maxCauseBytes bounds a HistoryFault's words.
const maxCauseBytes = 400

// HistoryHealth is what a store knows of cold history. It is zero in a cluster that has none.
type HistoryHealth struct {
	// Copies has those that have any.
	Copies []ColdCopy
	// Down counts the places that do not answer, and names no cell. Behind counts the copies that keep rows because a volume
	// cannot be built or adopted, and Damaged the volumes with an object that no place has.
	Down, Behind, Damaged HistoryFault
	// Unfilled counts the homes that are not proven in every place. Only a member on 068a7675 reads it.
	Unfilled int
	// Borrowed is the size of the volumes that its copies have yet to fetch from a restored archive. Unfetched counts the copies that fail to.
	Borrowed  uint64
	Unfetched HistoryFault
	// Places is the digest of its configuration's places, and Proofs has its homes' word on those. A store on 068a7675 gives neither.
	Places uint64
	Proofs []ColdProof
	// Unheld counts the volumes that it has failed to give to some place.
	Unheld HistoryFault
	// Doubts has the cells of which it has found a place to lack a volume, whether or not it is their home.
	Doubts []ColdDoubt
}

// ColdDoubt has a bit for each such place of a cell's list. It overrides a ColdProof.
type ColdDoubt struct {
	Cell   cell.ID
	Places uint8
}

// ColdProof is the word of a cell's home on its volumes. Any that the home names later will be in all its places.
type ColdProof struct {
	Cell    cell.ID
	Epoch   cell.Epoch
	Volumes int
	// Places has a bit for each place of the cell's list that answers, and is proven to have every volume.
	Places uint8
}

// ColdCopy is the size, in one place, of the volumes that a copy has adopted.
type ColdCopy struct {
	Cell  cell.ID
	Bytes uint64
}

// HistoryFault counts faults of one kind, and describes that of the lowest cell.
type HistoryFault struct {
	Count int
	Cell  cell.ID
	Cause string
}

// Note adds one.
func (f *HistoryFault) Note(id cell.ID, cause error) {
	if f.Count == 0 || id < f.Cell {
		text := strings.Join(strings.Fields(cause.Error()), " ")
		f.Cell, f.Cause = id, strings.ToValidUTF8(text[:min(len(text), maxCauseBytes)], "")
	}
	f.Count++
}

func codeHistoryHealth(c *codec.Coder, h *HistoryHealth) {
	codec.Slice(c, &h.Copies, cell.Count, func(c *codec.Coder, v *ColdCopy) {
		codec.Uint(c, &v.Cell)
		codec.Uint(c, &v.Bytes)
	})
	for _, fault := range []*HistoryFault{&h.Down, &h.Behind, &h.Damaged, &h.Unfetched} {
		codec.Struct(c, fault, codeHistoryFault)
	}
	codec.Int(c, &h.Unfilled)
	codec.Uint(c, &h.Borrowed)
	codec.Uint(c, &h.Places)
	codec.Slice(c, &h.Proofs, cell.Count, func(c *codec.Coder, p *ColdProof) {
		codec.Uint(c, &p.Cell)
		codec.Uint(c, &p.Epoch)
		codec.Int(c, &p.Volumes)
		codec.Uint(c, &p.Places)
	})
	codec.Struct(c, &h.Unheld, codeHistoryFault)
	codec.Slice(c, &h.Doubts, cell.Count, func(c *codec.Coder, d *ColdDoubt) {
		codec.Uint(c, &d.Cell)
		codec.Uint(c, &d.Places)
	})
}

func codeHistoryFault(c *codec.Coder, f *HistoryFault) {
	codec.Int(c, &f.Count)
	codec.Uint(c, &f.Cell)
	codec.String(c, &f.Cause)
}
