package cold

import (
	"bytes"
	"context"
	"crypto/rand"

	"github.com/ferrowise/cellgate/codec"
)

// sizes are those at which a block or a part ends, at the next start of a group. A reader depends on neither.
type sizes struct{ blockBytes, partBytes int }

// A block is counted before compression, and a part after.
var usualSizes = sizes{32 << 10, 16 << 20}

// longBlockBytes ends a block even within a group. Such a group is still one read, unless the part ends there too.
const longBlockBytes = 1 << 20

// writer uploads rows as a volume. It holds one part at a time.
type writer struct {
	sizes
	sealer
	volume *Volume
	// put stores a part, or the manifest as one with number 0.
	put   func(ctx context.Context, p *part, stored []byte) error
	tally *tally
	// These are under way: a block of rows, the stored part with its directory, and the manifest.
	rows                      columns
	part, directory, manifest []byte
	parts                     int
}

// newVolume returns one with a folder of its own.
func (c *Config) newVolume() *Volume {
	v := &Volume{cell: c.Cell, key: uint64(c.Keys.Newest())}
	_, _ = rand.Read(v.id[:]) // It cannot fail.
	return v
}

func (c *Config) newWriter(v *Volume, s sizes) (w *writer, err error) {
	w = &writer{sizes: s, volume: v, tally: newTally(&c.Keying)}
	w.put = func(ctx context.Context, p *part, stored []byte) error {
		return c.Places.put(ctx, v.objectName(p.number, p.object), stored)
	}
	w.sealer, err = newSealer(c.Keys, v)
	return w, err
}

func (w *writer) add(ctx context.Context, r row) error {
	last := w.tally.last
	if bytes.Compare(r.key, last) <= 0 {
		return errOrder
	}
	if w.rows.size() >= longBlockBytes || w.rows.size() >= w.blockBytes && !w.tally.keying.sameGroup(r.key, last) {
		if err := w.endBlock(ctx, w.rows.take(), r.key[:sharedBytes(last, r.key)+1], false); err != nil {
			return err
		}
	}
	w.rows.add(r, last)
	return w.tally.add(r)
}

func (w *writer) endBlock(ctx context.Context, plain, end []byte, last bool) (err error) {
	if len(w.part) == 0 {
		w.part, w.parts = w.appendHeader(w.part), w.parts+1
	}
	b := rowBlock{end: end}
	w.part, b.block, err = w.seal(w.part, w.parts, plain)
	if err != nil {
		return err
	}
	c := codec.Writer(w.directory)
	b.code(&c)
	w.directory = c.Buffer()
	if last || len(w.part)+len(w.directory)+len(w.tally.entries) >= w.partBytes {
		return w.endPart(ctx, end)
	}
	return nil
}

func (w *writer) endPart(ctx context.Context, end []byte) (err error) {
	p := part{number: w.parts, end: end}
	w.part, p.directory, err = w.seal(w.part, w.parts, w.directory)
	if err == nil {
		w.part, p.fingerprints, err = w.seal(w.part, w.parts, w.tally.entries)
	}
	if err == nil {
		err = w.upload(ctx, &p, w.part)
	}
	if err != nil {
		return err
	}
	c := codec.Writer(w.manifest)
	p.code(&c)
	w.manifest, w.part, w.directory, w.tally.entries = c.Buffer(), w.part[:0], w.directory[:0], w.tally.entries[:0]
	return nil
}

func (w *writer) upload(ctx context.Context, p *part, stored []byte) error {
	p.object = object{len(stored), hashOf(stored)}
	w.volume.Bytes += int64(p.size)
	return w.put(ctx, p, stored)
}

func (w *writer) finish(ctx context.Context) (*Volume, error) {
	if w.rows.size() > 0 {
		if err := w.endBlock(ctx, w.rows.take(), above(w.tally.last), true); err != nil {
			return nil, err
		}
	}
	v := w.volume
	stored, b, err := w.seal(w.appendHeader(nil), 0, w.manifest)
	if err != nil {
		return nil, err
	}
	var manifest part
	err = w.upload(ctx, &manifest, stored)
	v.sums, v.manifest, v.manifestBlock = w.tally.sums, manifest.object, b.hash
	return v, err
}
