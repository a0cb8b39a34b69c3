package archive

import (
	"context"
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
)

// An audit and a survey often run together, and need mostly the same snapshots. Each must find all
// damage from before it began. So a download that began after both did can stand for both.

// readings is what those under way share. They are numbered as they begin.
type readings struct {
	downloads singleflight.Group
	// bundleBytes is roughly the mean size of the latest bundles.
	bundleBytes atomic.Int64

	mu           sync.Mutex
	begun, ended uint64
	// sound has, by a hash of a part's name, the last reading that had begun when a sound download did.
	sound  map[uint64]uint64
	seed   maphash.Seed
	window *window
}

func (a *Archive) readPart(ctx context.Context, name string) error {
	return a.useStored(ctx, name, func(sealed []byte) error { return checkSeal(name, sealed) })
}

// reading is an audit or a survey. It is safe for concurrent use.
type reading struct {
	*Archive
	number uint64
}

// beginReading returns one, which the caller ends.
func (a *Archive) beginReading() reading {
	a.packs.clear() // A restore needs the indexes as they are stored.
	p := &a.readings
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.begun == p.ended {
		p.sound, p.seed, p.window = map[uint64]uint64{}, maphash.MakeSeed(), a.newWindow()
	}
	p.begun++
	return reading{a, p.begun}
}

func (r reading) end() {
	p := &r.readings
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended++
	if p.begun == p.ended {
		p.sound = nil
	}
}

func (r reading) access(ctx context.Context) access {
	return access{maxWindow(ctx), r.checkPart, r.readBundle, reportedBundles{}}
}

// readBundle lets small bundles pass the window. They cannot fill a link, and a day has millions.
func (r reading) readBundle(ctx context.Context, name string) (b outlined) {
	const smallBytes, memory = 256 << 10, 8
	mean := &r.readings.bundleBytes
	read := func(ctx context.Context) error {
		b = r.outlineBundle(ctx, name)
		mean.Add((int64(b.bytes) - mean.Load()) / memory)
		return b.err
	}
	if mean.Load() < smallBytes {
		_ = read(ctx) // The error is in b.
	} else if err := r.readings.window.admit(ctx, read); err != nil {
		return outlined{name: name, err: err}
	}
	return b
}

// checkPart is readPart, unless the part has been found sound since the reading began. No failure is shared.
func (r reading) checkPart(ctx context.Context, name string) error {
	for {
		own := false
		_, err, _ := r.readings.downloads.Do(name, func() (any, error) {
			own = true
			return name, r.downloadUnlessSound(ctx, name)
		})
		if own {
			return err
		}
	}
}

func (r reading) downloadUnlessSound(ctx context.Context, name string) error {
	p := &r.readings
	p.mu.Lock()
	hash, begun := maphash.String(p.seed, name), p.begun
	sound := p.sound[hash] >= r.number
	p.mu.Unlock()
	if sound {
		return nil
	}
	if err := p.window.admit(ctx, func(ctx context.Context) error { return r.readPart(ctx, name) }); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sound[hash] = begun
	return nil
}

// Probe reads an object or lists a folder. It fails only if the place gives no answer as to what it holds, or has lost
// the label, without which no check can end.
func (a *Archive) Probe(ctx context.Context, name string) (err error) {
	switch {
	case name == labelName:
		return a.Check(ctx)
	case strings.HasSuffix(name, "/"):
		err = a.scan(ctx, name, "", func(string) bool { return false })
	case strings.HasPrefix(name, a.packsOf(a.ID+"/")):
		_, err = a.checkPack(ctx, name, a.packedFrom(name))
	default:
		err = a.readPart(ctx, name)
	}
	return unlessUnusable(err)
}
