package cold

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

// A backup keeps volumes too, under names of its own. So here they are written and read as whole objects, by number.

// PutObject stores one of a volume's objects. It does not keep stored.
type PutObject func(number int, stored []byte) error

// BuildFor makes a volume that carries no rows, and so can follow any others. It audits each object in memory, and does not read it back.
func BuildFor(ctx context.Context, put PutObject, id cell.ID, k Keying, keys *keyring.Ring, rows Rows) (*Volume, error) {
	c := &Config{Cell: id, Keying: k, Keys: keys}
	w, err := c.newWriter(c.newVolume(), usualSizes)
	if err != nil {
		return nil, err
	}
	a := &audit{reader: &reader{Config: c, sealer: w.sealer, volume: w.volume}, tally: newTally(&k)}
	w.put = func(_ context.Context, p *part, stored []byte) error {
		if p.number > 0 {
			if err := a.checkPart(p, stored); err != nil {
				return err
			}
		}
		return put(p.number, stored)
	}
	if err := rows(func(key, value []byte) error { return w.add(ctx, row{key: key, value: value}) }); err != nil {
		return nil, err
	}
	v, err := w.finish(ctx)
	if err == nil && !a.tally.sameOwn(&v.sums) {
		return nil, errMalformed
	}
	return v, err
}

// Matches makes sure that a volume's rows have these sums of hashes, and so are the ones that it was to be built from.
func (v *Volume) Matches(sums *integrity.Digests) error {
	var own integrity.Digests
	for _, t := range v.Tables {
		own.Add(t.Table, t.Sum)
	}
	if own != *sums {
		return fmt.Errorf("cold volume %s: a row went wrong on its way there", v.Folder())
	}
	return nil
}

// CopyVolume gives each of a volume's objects to put, as it was written.
func (c *Config) CopyVolume(ctx context.Context, v *Volume, put PutObject) error {
	r, err := c.openVolume(ctx, v)
	if err != nil {
		return err
	}
	for _, p := range r.objects() {
		stored, err := r.fetchObject(ctx, p)
		if err == nil {
			err = put(p.number, stored)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// objects returns the manifest, as a part with no blocks, and then the parts.
func (r *reader) objects() []part {
	return append([]part{{object: r.volume.manifest}}, r.parts...)
}

// Objects is a volume in a backup.
type Objects struct {
	Volume *Volume
	Keys   *keyring.Ring
	// Get returns one of its objects. Its errors are passed on.
	Get func(number int) ([]byte, error)
}

// Rows visits the volume's own rows that have a prefix, deletes included, in order of key or backwards.
func (o Objects) Rows(prefix []byte, backwards bool, visit func(key, value []byte) error) error {
	if v := o.Volume; v.IsStub() && slices.ContainsFunc(v.Tables, func(t Table) bool { return len(prefix) == 0 || t.Table == prefix[0] }) {
		return v.Lost()
	} else if v.IsStub() {
		return nil
	}
	r, err := (&Config{Keys: o.Keys}).newReader(o.Volume)
	if err != nil {
		return err
	}
	stored, err := o.get(0, o.Volume.manifest)
	if err != nil {
		return err
	}
	manifest, err := r.open(stored[min(headerBytes, len(stored)):], 0, o.Volume.listing())
	if err == nil {
		r.parts, err = parseManifest(o.Volume, manifest)
	}
	parts := meeting(r.parts, func(p part) []byte { return p.end }, prefix, backwards)
	for i := 0; i < len(parts) && err == nil; i++ {
		stored, err = o.get(parts[i].number, parts[i].object)
		if err == nil {
			err = r.eachOwnRow(&parts[i], stored, prefix, backwards, visit)
		}
	}
	return r.named(err)
}

func (o Objects) get(number int, want object) ([]byte, error) {
	stored, err := o.Get(number)
	if err == nil && !want.is(stored) {
		err = fmt.Errorf("%w: %s: %w", ErrDamaged, o.Volume.objectName(number, want), errAltered)
	}
	return stored, err
}

// meeting returns those of some parts or blocks that may have keys with a prefix.
func meeting[T any](all []T, end func(T) []byte, prefix []byte, backwards bool) (some []T) {
	for _, each := range all {
		if bytes.Compare(end(each), prefix) <= 0 {
			continue
		}
		some = append(some, each)
		if !bytes.HasPrefix(end(each), prefix) {
			break
		}
	}
	if backwards {
		slices.Reverse(some)
	}
	return some
}

// eachOwnRow takes a part that has its hash.
func (r *reader) eachOwnRow(p *part, stored, prefix []byte, backwards bool, visit func(key, value []byte) error) error {
	open := func(b block) ([]byte, error) { return r.open(stored[b.offset:][:b.length], p.number, b) }
	directory, err := open(p.directory)
	if err != nil {
		return err
	}
	var blocks []rowBlock
	if err := eachBlock(p, directory, func(b rowBlock) bool { blocks = append(blocks, b); return true }); err != nil {
		return err
	}
	var held []row
	for _, b := range meeting(blocks, func(b rowBlock) []byte { return b.end }, prefix, backwards) {
		plain, err := open(b.block)
		if err != nil {
			return err
		}
		held = held[:0]
		malformed := eachRow(plain, func(r row) {
			switch {
			case err != nil || r.source != 0 || !bytes.HasPrefix(r.key, prefix):
			case backwards:
				held = append(held, row{key: bytes.Clone(r.key), value: r.value})
			default:
				err = visit(r.key, r.value)
			}
		})
		err = cmp.Or(err, malformed)
		for i := len(held) - 1; i >= 0 && err == nil; i-- {
			err = visit(held[i].key, held[i].value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
