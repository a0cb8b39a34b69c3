package cold

import (
	"bytes"
	"cmp"
	"context"
	"errors"
)

// AuditVolume reads all of a volume from every place, and writes an object again wherever it is missing or altered, if another
// place has it. It makes sure that a read would find each row, and that the rows and their fingerprints add up to what the log says.
// It goes on past an object that it cannot mend or fetch everywhere. It returns how many it wrote, and nil only if every place now has all.
func (c *Config) AuditVolume(ctx context.Context, v *Volume, rest func() error) (mended int, err error) {
	a := &audit{tally: newTally(&c.Keying)}
	a.reader, err = c.openVolume(ctx, v)
	if err != nil {
		return 0, err
	}
	_, mended, err = a.mend(ctx, part{object: v.manifest})
	whole, size := !v.IsStub(), int64(v.manifest.size)
	for i := range a.parts {
		p := &a.parts[i]
		stored, written, failure := a.mend(ctx, *p)
		whole, size, mended = whole && stored != nil, size+int64(p.size), mended+written
		if whole {
			wrong := a.named(a.checkPart(p, stored))
			whole, failure = wrong == nil, cmp.Or(wrong, failure)
		}
		if err == nil || !errors.Is(err, ErrDamaged) && errors.Is(failure, ErrDamaged) {
			err = failure
		}
		if ended := rest(); ended != nil {
			return mended, ended
		}
	}
	if err == nil && v.IsStub() {
		err = v.lostRows()
	}
	if t := a.tally; whole && (!t.sameOwn(&v.sums) || t.carried != v.carried || t.removed != v.removed || size != v.Bytes) {
		err = a.named(errMalformed)
	}
	return mended, err
}

type audit struct {
	*reader
	tally *tally
	// end is that of the last block.
	end []byte
}

func (a *audit) checkPart(p *part, stored []byte) error {
	open := func(b block) ([]byte, error) {
		if sealed := stored[b.offset:][:b.length]; hashOf(sealed) == b.hash {
			return a.open(sealed, p.number, b)
		}
		return nil, errMalformed
	}
	directory, errDirectory := open(p.directory)
	entries, errEntries := open(p.fingerprints)
	if err := cmp.Or(errDirectory, errEntries); err != nil {
		return err
	}
	var failure error
	a.tally.entries = a.tally.entries[:0]
	err := eachBlock(p, directory, func(b rowBlock) bool {
		plain, err := open(b.block)
		bounds := span{a.end, b.end}
		if err == nil {
			err = eachRow(plain, func(r row) {
				if !bounds.has(r.key) || a.tally.add(r) != nil {
					failure = errMalformed
				}
			})
		}
		a.end, failure = b.end, cmp.Or(err, failure)
		return failure == nil
	})
	if !bytes.Equal(a.end, p.end) || !bytes.Equal(entries, a.tally.entries) {
		return cmp.Or(err, failure, errMalformed)
	}
	return cmp.Or(err, failure)
}
