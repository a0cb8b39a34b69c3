package archive

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// listAhead is how many cuts' bundles are listed at a time.
const listAhead = 64

// outline is what a check needs of a Piece.
type outline struct {
	beneath, last cell.Mark
	prev          string
	// epochs has the first entry of each epoch above that of beneath.
	epochs []cell.Mark
	marks  []markTaken
}

func outlineOf(p *Piece) *outline {
	o := &outline{beneath: p.Beneath, last: p.Beneath, prev: p.Prev}
	for _, e := range p.Entries {
		at := cell.Mark{Epoch: e.Epoch, Position: o.last.Position + 1}
		if at.Epoch != o.last.Epoch {
			o.epochs = append(o.epochs, at)
		}
		if meta := replica.MetaIn(e.Changes); meta.Cut != 0 {
			o.marks = append(o.marks, markTaken{meta.Cut, meta.At.UnixMicro})
		}
		o.last = at
	}
	return o
}

// markAt returns the mark of the entry at a position from beneath on, or of the last if the piece ends sooner.
func (o *outline) markAt(position cell.Position) cell.Mark {
	at := cell.Mark{Epoch: o.beneath.Epoch, Position: min(position, o.last.Position)}
	for _, first := range o.epochs {
		if first.Position <= position {
			at.Epoch = first.Epoch
		}
	}
	return at
}

// outlined is a bundle's pieces, or why it could not be read.
type outlined struct {
	pieces map[cell.ID]*outline
	err    error
}

// outliner reads bundles for a check, which goes from the newest back. A bundle's name is only in the next, so
// that alone would take a round trip for each cut. It therefore reads on ahead, by a listing. It is for one goroutine.
type outliner struct {
	archive *Archive
	read    map[string]outlined
	// listed has the names from the number listedFrom on that have yet to be read, oldest first.
	listed     []string
	listedFrom uint64
}

func (a *Archive) newOutliner() *outliner {
	return &outliner{archive: a, read: map[string]outlined{}, listedFrom: math.MaxUint64}
}

// fetch has some bundles in read, which come in order, and forgets later ones. If it must ask for any, it asks
// for as many as width at once, with those that come before them from the number floor on.
func (o *outliner) fetch(ctx context.Context, names []string, width int, floor uint64) {
	newest := names[len(names)-1]
	maps.DeleteFunc(o.read, func(name string, _ outlined) bool { return name > newest })
	names = slices.DeleteFunc(slices.Clone(names), o.has)
	if len(names) == 0 {
		return
	}
	if seq := o.archive.seqInName(newest); floor < seq && seq < o.listedFrom {
		o.listed, o.listedFrom = nil, max(floor, seq-min(seq, listAhead*SeqsPerCut))
		// It only saves time, so a listing that fails or is short does no harm.
		_ = o.archive.walk(ctx, o.archive.bundles(), o.archive.bundlesFrom(o.listedFrom), func(name string) bool {
			o.listed = append(o.listed, name)
			return name < newest
		})
	}
	for ; len(o.listed) > 0 && len(names) < width; o.listed = o.listed[:len(o.listed)-1] {
		if name := o.listed[len(o.listed)-1]; name < newest && !o.has(name) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	var wg sync.WaitGroup
	results := make([]outlined, len(names))
	for i, name := range names {
		wg.Go(func() { results[i] = o.archive.outlineBundle(ctx, name) })
	}
	wg.Wait()
	for i, name := range names {
		o.read[name] = results[i]
	}
}

func (o *outliner) has(name string) bool {
	_, ok := o.read[name]
	return ok
}

func (a *Archive) outlineBundle(ctx context.Context, name string) outlined {
	var pieces []Piece
	if err := a.getCoded(ctx, name, codeBundle(&pieces)); err != nil {
		return outlined{err: err}
	}
	b := outlined{pieces: map[cell.ID]*outline{}}
	for i := range pieces {
		b.pieces[pieces[i].Cell] = outlineOf(&pieces[i])
	}
	return b
}
