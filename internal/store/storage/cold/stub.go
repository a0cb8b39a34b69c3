package cold

import (
	"context"
	"fmt"

	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
)

// A backup cannot copy a volume that every place has lost. It keeps a stub instead, which has the volume's sums and the
// fingerprints from the copy's index, and no rows. A restored cell then is as this one: it takes none of those keys for new,
// and a read of one gives ErrDamaged.

// IsStub reports whether the volume stands for one whose rows are lost.
func (v *Volume) IsStub() bool { return v.stubOf != [16]byte{} }

// Lost returns nil unless the volume is a stub.
func (v *Volume) Lost() error {
	if !v.IsStub() {
		return nil
	}
	return fmt.Errorf("%w: cold volume %03d/%x was lost before a backup had copied it", ErrDamaged, v.cell, v.stubOf)
}

// BuildStub makes that of the volume at an index. stubbed says for each of the history's whether the backup has only a stub.
func (h *History) BuildStub(ctx context.Context, put PutObject, at int, stubbed []bool, rest func() error) (*Volume, error) {
	lost, number := h.volumes[at], uint32(at+1)
	v := h.newVolume() // With the lost one's id, its cipher would use nonces twice.
	v.stubOf, v.replaced = lost.lineageID(), lost.replaced
	w, err := h.newWriter(v, usualSizes)
	if err != nil {
		return nil, err
	}
	w.put = func(_ context.Context, p *part, stored []byte) error { return put(p.number, stored) }
	w.tally.Tables = lost.Tables
	endPart := func() error {
		w.part, w.directory, w.parts = w.appendHeader(w.part), append(w.directory, 0), w.parts+1 // No block may be empty.
		return w.endPart(ctx, nil)
	}
	add := func(f index.Fingerprint) error {
		w.tally.added, w.tally.entries = w.tally.added+f.Hash(), appendEntry(w.tally.entries, f, 0)
		if len(w.tally.entries) >= w.partBytes {
			return endPart()
		}
		return nil
	}
	err = h.index.Each(number, rest, add)
	// The index has dropped the fingerprints that later volumes remove, and a restored copy will remove them again.
	for i := at + 1; i < len(h.volumes) && err == nil; i++ {
		if later := h.volumes[i]; !stubbed[i] && later.removed != 0 {
			err = h.eachRemoval(ctx, later, uint32(i+1), number, rest, add)
		}
	}
	if err == nil && len(w.tally.entries) > 0 {
		err = endPart()
	}
	if err != nil {
		return nil, err
	}
	return w.finish(ctx)
}

// eachRemoval visits the fingerprints that a volume with a number removes from an earlier one.
func (c *Config) eachRemoval(ctx context.Context, v *Volume, number, from uint32, rest func() error, visit func(index.Fingerprint) error) error {
	r, err := c.openVolume(ctx, v)
	if err != nil {
		return err
	}
	return r.eachEntry(ctx, number, rest, func(e index.Entry) error {
		if e.Removes && e.Volume == from {
			return visit(e.Fingerprint)
		}
		return nil
	})
}
