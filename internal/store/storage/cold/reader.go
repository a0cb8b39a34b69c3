package cold

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
)

// Blocks that are this close are fetched in one read, with those between them. That costs less than another call.
const gapBytes = 64 << 10

// reader reads one volume. It is safe for concurrent use.
type reader struct {
	*Config
	sealer
	volume *Volume
	parts  []part
	// indexing says that an inherited volume is likelier to be at its origin than in the places.
	indexing bool
}

func (c *Config) openVolume(ctx context.Context, v *Volume) (*reader, error) {
	r, err := c.newReader(v)
	if err != nil {
		return nil, err
	}
	return r, r.readManifest(ctx)
}

// newReader returns one that knows no parts yet.
func (c *Config) newReader(v *Volume) (r *reader, err error) {
	r = &reader{Config: c, volume: v}
	r.sealer, err = newSealer(c.Keys, v)
	return r, err
}

func (r *reader) readManifest(ctx context.Context) error {
	v := r.volume
	plain, err := r.guide(ctx, 0, v.manifest, v.listing(), headerBytes)
	if err != nil {
		return err
	}
	r.parts, err = parseManifest(v, plain)
	return r.named(err)
}

// listing returns the manifest's block.
func (v *Volume) listing() block {
	return block{headerBytes, max(v.manifest.size-headerBytes, 1), v.manifestBlock}
}

// named adds the volume to an error that does not name an object.
func (r *reader) named(err error) error {
	if errors.Is(err, errMalformed) {
		return fmt.Errorf("cold volume %s: %w", r.volume.Folder(), err)
	}
	return err
}

// guide returns the manifest or a directory, which lies at local in the volume's local file.
func (r *reader) guide(ctx context.Context, number int, o object, b block, local int) ([]byte, error) {
	if plain, ok := r.Cache.get(b.hash); ok {
		return plain, nil
	}
	stored, err := r.readLocal(r.Dir.FS, b, local)
	if err != nil {
		stored, err = r.fetchStored(ctx, number, o, b)
	}
	if err != nil {
		return nil, err
	}
	plain, err := r.open(stored, number, b)
	if err == nil {
		r.Cache.put(b.hash, plain)
	}
	return plain, r.named(err)
}

// fetchStored reads an object from the first of some blocks through the last, from a place in which all those have their hashes.
func (r *reader) fetchStored(ctx context.Context, number int, o object, blocks ...block) ([]byte, error) {
	start, last := blocks[0].offset, blocks[len(blocks)-1]
	length := last.offset + last.length - start
	return r.get(ctx, number, o, start, length, func(stored []byte) bool {
		return len(stored) == length && !slices.ContainsFunc(blocks, func(b block) bool { return hashOf(stored[b.offset-start:][:b.length]) != b.hash })
	})
}

// fetch returns some blocks of one object, with one read.
func (r *reader) fetch(ctx context.Context, number int, o object, blocks ...block) (plain [][]byte, err error) {
	stored, err := r.fetchStored(ctx, number, o, blocks...)
	plain = make([][]byte, len(blocks))
	for i := 0; i < len(blocks) && err == nil; i++ {
		plain[i], err = r.open(stored[blocks[i].offset-blocks[0].offset:][:blocks[i].length], number, blocks[i])
	}
	return plain, r.named(err)
}

// stretch is blocks of rows that one read gets. end is the last one's.
type stretch struct {
	part   *part
	blocks []block
	end    []byte
}

// plan visits the stretches that have the rows of some spans, which are in order, until visit returns false.
// Each is of one block, or of at most maxBytes.
func (r *reader) plan(ctx context.Context, spans []span, maxBytes int, visit func(stretch) bool) error {
	if r.volume.IsStub() {
		return r.volume.Lost()
	}
	for i := 0; i < len(r.parts) && len(spans) > 0; i++ {
		p := &r.parts[i]
		if bytes.Compare(p.end, spans[0].from) <= 0 {
			continue
		}
		directory, err := r.guide(ctx, p.number, p.object, p.directory, p.local)
		if err != nil {
			return err
		}
		s, more := stretch{part: p}, true
		err = eachBlock(p, directory, func(b rowBlock) bool {
			if bytes.Compare(b.end, spans[0].from) <= 0 {
				return true
			}
			if n := len(s.blocks); n > 0 && (b.offset+b.length-s.blocks[0].offset > maxBytes || b.offset-s.blocks[n-1].offset-s.blocks[n-1].length > gapBytes) {
				more, s.blocks = visit(s), nil
			}
			s.blocks, s.end = append(s.blocks, b.block), b.end
			for len(spans) > 0 && bytes.Compare(spans[0].to, b.end) <= 0 {
				spans = spans[1:]
			}
			return more && len(spans) > 0
		})
		if err != nil || !more || len(s.blocks) > 0 && !visit(s) {
			return r.named(err)
		}
	}
	return nil
}

// readRows visits all the rows of a stretch. Each is valid only during its visit.
func (r *reader) readRows(ctx context.Context, s stretch, cached bool, visit func(row)) (err error) {
	var plain [][]byte
	for i := 0; cached && i < len(s.blocks); i++ {
		if found, ok := r.Cache.get(s.blocks[i].hash); ok {
			plain = append(plain, found)
		}
	}
	if len(plain) < len(s.blocks) {
		plain, err = r.fetch(ctx, s.part.number, s.part.object, s.blocks...)
		for i := 0; cached && err == nil && i < len(s.blocks); i++ {
			r.Cache.put(s.blocks[i].hash, plain[i])
		}
	}
	for i := 0; i < len(plain) && err == nil; i++ {
		err = r.named(eachRow(plain[i], visit))
	}
	return err
}

// eachEntry visits what the volume adds to an index, in which it gets a number.
func (r *reader) eachEntry(ctx context.Context, number uint32, rest func() error, visit func(index.Entry) error) error {
	for i := range r.parts {
		p := &r.parts[i]
		plain, err := r.fetch(ctx, p.number, p.object, p.fingerprints)
		if err != nil {
			return err
		}
		if err := errors.Join(eachEntry(plain[0], number, visit), rest()); err != nil {
			return err
		}
	}
	return nil
}
