package archive

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

const (
	// listAhead is how many cuts' bundles are listed at a time.
	listAhead = 64
	// A width suits calls of up to quickCall. Slower ones get as many times more, within maxAheadBytes.
	quickCall, maxAheadBytes = 250 * time.Millisecond, 256 << 20
)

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
	name   string
	pieces map[cell.ID]*outline
	// bytes counts their changes.
	bytes int
	took  time.Duration
	err   error
}

// outliner reads bundles for a check, which goes from the newest back. A bundle's name is only in the next, so
// that alone would take a round trip for each cut. It therefore reads on ahead, by a listing. It is for one goroutine.
type outliner struct {
	archive    *Archive
	readBundle func(ctx context.Context, name string) outlined
	read       map[string]outlined
	// Each bundle that is underWay will come from arrivals.
	underWay map[string]bool
	arrivals chan outlined
	// listed has the names from the number listedFrom on that have yet to be read, oldest first.
	listed     []string
	listedFrom uint64
	// listing, unless nil, will give the next of those.
	listing chan []string
	// reported has the names that stand in for a listing, as far back as they go.
	reported []string
	// quickest is the least time that a bundle has taken, and largest the most bytes that one had.
	quickest time.Duration
	largest  int
}

// reportedBundles names the latest bundles, oldest first. fresh has those that no check has been told of.
type reportedBundles struct{ all, fresh []string }

func (o *outliner) expect(r reportedBundles) {
	o.reported, o.listed = r.all, r.fresh
	if len(r.fresh) > 0 {
		o.listedFrom = o.archive.seqInName(r.fresh[0])
	}
}

func (a *Archive) newOutliner(readBundle func(context.Context, string) outlined) *outliner {
	return &outliner{
		archive: a, readBundle: readBundle, listedFrom: math.MaxUint64,
		read: map[string]outlined{}, underWay: map[string]bool{}, arrivals: make(chan outlined),
	}
}

// fetch has some bundles in read, which come in order, and forgets later ones. While it waits for any, it keeps as
// many as width under way, with those that come before them from the number floor on. So a slow one holds up no other.
func (o *outliner) fetch(ctx context.Context, names []string, width int, floor uint64) error {
	newest := names[len(names)-1]
	maps.DeleteFunc(o.read, func(name string, _ outlined) bool { return name > newest })
	names = slices.DeleteFunc(slices.Clone(names), o.has)
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		o.begin(ctx, name)
	}
	o.list(ctx, newest, floor)
	for ; len(names) > 0; names = slices.DeleteFunc(names, o.has) {
		for ; len(o.listed) > 0 && len(o.underWay) < o.widened(width); o.listed = o.listed[:len(o.listed)-1] {
			if name := o.listed[len(o.listed)-1]; name < newest {
				o.begin(ctx, name)
			}
		}
		select {
		case o.listed = <-o.listing:
		case b := <-o.arrivals:
			delete(o.underWay, b.name)
			o.read[b.name], o.quickest, o.largest = b, min(cmp.Or(o.quickest, b.took), b.took), max(o.largest, b.bytes)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// widened keeps a check well ahead of the stores, which upload each second however long a call takes.
func (o *outliner) widened(width int) int {
	return max(width, min(width*int(o.quickest/quickCall), maxAheadBytes/max(o.largest, 1)))
}

// list goes on beneath the last listing, once the newest bundle that is wanted has. A listing takes several calls, so no read waits for it.
func (o *outliner) list(ctx context.Context, newest string, floor uint64) {
	seq := o.archive.seqInName(newest)
	if seq <= floor || seq >= o.listedFrom {
		return
	}
	from, listing := max(floor, seq-min(seq, listAhead*SeqsPerCut)), make(chan []string, 1)
	if len(o.reported) > 0 && o.archive.seqInName(o.reported[0]) < seq {
		first, _ := slices.BinarySearch(o.reported, o.archive.bundlesFrom(from))
		o.listed, o.listedFrom = o.reported[first:], max(from, o.archive.seqInName(o.reported[0]))
		return
	}
	o.listedFrom, o.listing = from, listing
	go func() {
		var names []string
		// It only saves time, so a listing that fails or is short does no harm.
		_ = o.archive.walk(ctx, o.archive.bundles(), o.archive.bundlesFrom(from), func(name string) bool {
			names = append(names, name)
			return name < newest
		})
		listing <- names
	}()
}

func (o *outliner) begin(ctx context.Context, name string) {
	if o.has(name) || o.underWay[name] {
		return
	}
	o.underWay[name] = true
	go func() {
		began := time.Now()
		b := o.readBundle(ctx, name)
		b.took = max(time.Since(began), 1)
		select {
		case o.arrivals <- b:
		case <-ctx.Done():
		}
	}()
}

func (o *outliner) has(name string) bool {
	_, ok := o.read[name]
	return ok
}

func (a *Archive) outlineBundle(ctx context.Context, name string) outlined {
	var pieces []Piece
	if err := a.getCoded(ctx, name, codeBundle(&pieces)); err != nil {
		return outlined{name: name, err: err}
	}
	b := outlined{name: name, pieces: map[cell.ID]*outline{}}
	for i := range pieces {
		b.pieces[pieces[i].Cell] = outlineOf(&pieces[i])
		for _, e := range pieces[i].Entries {
			b.bytes += len(e.Changes)
		}
	}
	return b
}
