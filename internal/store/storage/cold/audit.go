package cold

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrNotKept means that a place has taken an object, and does not give it back.
var ErrNotKept = errors.New("the place does not give back what it was given")

// Held is what an audit has found of one place.
type Held struct {
	// Written counts the objects that it lacked, and now has.
	Written int
	// Lack is nil only if it has given back all of the volume.
	Lack error
}

// AuditVolume is HoldVolume with no backup. It returns how many objects it wrote, and fails for a stub too.
func (c *Config) AuditVolume(ctx context.Context, v *Volume, rest func() error) (mended int, err error) {
	places, err := c.HoldVolume(ctx, v, func() string { return "" }, rest)
	for _, p := range places {
		mended += p.Written
	}
	return mended, cmp.Or(err, v.Lost())
}

// HoldVolume makes each place hold a volume. It reads all of it from each, and writes an object wherever that fails, from any source
// that has it: another place, the copy's folder, the volume's origin, or the origin that inBackup returns, if any. It makes sure that a read
// would find each row, and that the rows and their fingerprints add up to what the log says. No object or place that fails holds back another.
//
// It returns what it found of each place, in their order, and nil only if every one now has all.
func (c *Config) HoldVolume(ctx context.Context, v *Volume, inBackup func() string, rest func() error) (_ []Held, err error) {
	a := &audit{tally: newTally(&c.Keying), inBackup: sync.OnceValue(inBackup)}
	if c.Places != nil {
		a.held = make([]Held, len(c.Places.all))
	}
	a.reader, err = c.newReader(v)
	if err == nil {
		err = a.run(ctx, rest)
	}
	failure := err
	for i := range a.held {
		a.held[i].Lack = cmp.Or(err, a.held[i].Lack)
		failure = cmp.Or(failure, a.held[i].Lack)
	}
	return a.held, failure
}

type audit struct {
	*reader
	inBackup func() string
	held     []Held
	tally    *tally
	// end is that of the last block.
	end []byte
}

// run notes the failures of single places, and returns one that concerns them all.
func (a *audit) run(ctx context.Context, rest func() error) error {
	v := a.volume
	manifest, err := a.hold(ctx, part{object: v.manifest})
	if err == nil {
		a.checkRanges(ctx, manifest)
	}
	if failure := a.readManifest(ctx); failure != nil {
		return cmp.Or(err, failure)
	}
	whole, size := !v.IsStub(), int64(v.manifest.size)
	for i := range a.parts {
		p := &a.parts[i]
		stored, failure := a.hold(ctx, *p)
		whole, size = whole && stored != nil, size+int64(p.size)
		if whole {
			failure = a.named(a.checkPart(p, stored))
			whole = failure == nil
		}
		if err == nil || !errors.Is(err, ErrDamaged) && errors.Is(failure, ErrDamaged) {
			err = failure
		}
		if ended := rest(); ended != nil {
			return ended
		}
	}
	if t := a.tally; whole && (!t.sameOwn(&v.sums) || t.carried != v.carried || t.removed != v.removed || size != v.Bytes) {
		return a.named(errMalformed)
	}
	return err
}

// hold returns an object if any source has it, and gives it to each place from which it cannot be read.
// A server that checks its own sums answers for a rotten object with an error, so the kind of failure does not matter.
func (a *audit) hold(ctx context.Context, p part) (stored []byte, err error) {
	if a.Places == nil {
		return a.fetchObject(ctx, p)
	}
	name, failures := a.volume.objectName(p.number, p.object), make([]error, len(a.held))
	for i, each := range a.Places.all {
		var data []byte
		data, failures[i] = each.getWhole(ctx, name, p.object)
		if failures[i] == nil {
			stored = data
		}
	}
	if stored == nil {
		stored, err = a.fetchElsewhere(ctx, name, p, failures)
		if err != nil {
			return nil, err
		}
	}
	for i, each := range a.Places.all {
		if failures[i] == nil {
			continue
		} else if err := each.mend(ctx, name, p.object, stored); err != nil {
			a.held[i].Lack = cmp.Or(a.held[i].Lack, err)
		} else {
			a.held[i].Written++
		}
	}
	return stored, nil
}

// fetchElsewhere takes the failures of the places, none of which has an object.
func (a *audit) fetchElsewhere(ctx context.Context, name string, p part, failures []error) ([]byte, error) {
	v := a.volume
	if v.Origin != "" {
		if stored := a.readKept(p.object, 0, p.size, p.is); stored != nil {
			return stored, nil
		}
	}
	var stored []byte
	gives := func(origin string) bool {
		if origin == "" || a.Origins == nil {
			return false
		}
		var err error
		stored, err = (&place{Place: originPlace{a.Origins, origin, p.number}}).get(ctx, name, 0, p.size, p.is)
		if err != nil && origin == v.Origin && a.borrows(v) { // Any other may have been removed, and need never have had it.
			failures = slices.Insert(failures, 0, err)
		}
		return err == nil
	}
	if a.borrows(v) && gives(v.Origin) || gives(a.inBackup()) || !a.borrows(v) && gives(v.Origin) {
		return stored, nil
	}
	return nil, verdict(name, failures)
}

// checkRanges reads part of an object from each place, as a request would. HTTP lets a server answer that with the whole.
func (a *audit) checkRanges(ctx context.Context, manifest []byte) {
	name, b := a.volume.objectName(0, a.volume.manifest), a.volume.listing()
	for i := range a.held {
		if a.held[i].Lack != nil {
			continue
		}
		_, err := a.Places.all[i].get(ctx, name, b.offset, b.length, func(data []byte) bool { return bytes.Equal(data, manifest[min(b.offset, len(manifest)):]) })
		if err != nil {
			a.held[i].Lack = fmt.Errorf("%w: a place has %s, and does not serve a range of it: %q", ErrUnavailable, name, err.Error())
		}
	}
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
