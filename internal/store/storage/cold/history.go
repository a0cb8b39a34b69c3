package cold

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

var errGuard = fmt.Errorf("%w: the secret of its cold keys has changed in memory", integrity.ErrWrong)

// Config is what one copy needs for its cell's cold history.
type Config struct {
	Cell cell.ID
	Keying
	// Dir is a folder for the index and the directories.
	Dir index.Dir
	// Keys is nil without encryption. Places and Cache may be.
	Places *Places
	Keys   *keyring.Ring
	Cache  *Cache
	// These are for inherited volumes, and may be zero. Origins reads them in the backup. KeptIn is
	// the folder of Dir.FS that has the kept files, and Spoilt is told of one that is lost.
	Origins Origins
	KeptIn  string
	Spoilt  func(error)
}

// History is the volumes that a copy has adopted, which are the first of those that its log names. It never changes, and is
// safe for concurrent use. Whoever makes or holds one releases it. Only one goroutine at a time may make further ones, and only from the newest.
//
// A method that takes a context may wait for a place, and fail with ErrUnavailable or ErrDamaged. Neither says anything against the copy.
// A function named rest is called between the steps of long work, and ends that with its error.
type History struct {
	Config
	volumes []*Volume
	index   *index.Set
	// tables lists those that have cold rows.
	tables []byte
	// guard shows that they or the Keying have changed in memory, which would hide keys.
	guard uint64
}

// Open takes the volumes that the log names, oldest first, and finds how many of them the folder has adopted.
// The caller must see to it that the rows of the others are still on its disk. It writes nothing, and calls no place.
func Open(c Config, named []*Volume) (*History, error) {
	digests := make([]uint64, len(named))
	var earlier uint64
	for i, v := range named {
		if err := c.accepts(v, earlier); err != nil {
			return nil, err
		}
		digests[i], earlier = v.indexDigest(uint32(i+1)), v.extend(earlier)
	}
	x, err := c.Dir.Open(digests)
	if err != nil {
		return nil, err
	}
	return c.newHistory(slices.Clone(named[:x.Volumes()]), x), nil
}

func (c *Config) newHistory(volumes []*Volume, x *index.Set) *History {
	h := &History{Config: *c, volumes: volumes, index: x}
	for _, v := range volumes {
		for _, t := range v.Tables {
			if !slices.Contains(h.tables, t.Table) {
				h.tables = append(h.tables, t.Table)
			}
		}
	}
	h.guard = h.checksum()
	return h
}

func (h *History) checksum() uint64 { return h.Keying.checksum() + 5*xxhash.Sum64(h.tables) }

func (k *Keying) checksum() uint64 {
	return xxhash.Sum64(k.Secret[:]) + 3*xxhash.Sum64String(k.Numbered)
}

// Accepts makes sure that a volume can be the next after some others. A home asks this before its log names one.
func (c *Config) Accepts(v *Volume, earlier []*Volume) error { return c.accepts(v, lineage(earlier)) }

// AcceptsAll makes sure that some volumes can be a cell's first.
func (c *Config) AcceptsAll(volumes []*Volume) error {
	var earlier uint64
	for _, v := range volumes {
		if err := c.accepts(v, earlier); err != nil {
			return err
		}
		earlier = v.extend(earlier)
	}
	return nil
}

func (c *Config) accepts(v *Volume, earlier uint64) error {
	var why string
	switch {
	case v.cell != c.Cell:
		why = "is another cell's"
	case v.secret != c.check():
		why = "was made with another secret"
	case slices.ContainsFunc(v.Tables, func(t Table) bool { return t.Numbered != c.isNumbered(t.Table) }):
		why = "has other numbered tables"
	case v.follows != 0 && v.follows != earlier:
		why = "follows other volumes"
	default:
		return nil
	}
	return fmt.Errorf("%w: cold volume %s %s", integrity.ErrWrong, v.Folder(), why)
}

// Hold keeps the history readable until one more Release.
func (h *History) Hold() *History {
	h.index.Hold()
	return h
}

// Release undoes a Hold, or the making of the history.
func (h *History) Release() { h.index.Release() }

// With returns the same history with other places or keys, or with more numbered tables.
func (h *History) With(c Config) *History {
	next := &History{Config: c, volumes: h.volumes, index: h.index.Hold(), tables: h.tables}
	next.guard = h.guard - h.Keying.checksum() + c.checksum()
	if c.Secret != h.Secret { // One of them has changed in memory, so every lookup must fail.
		next.guard++
	}
	return next
}

// Volumes returns them, oldest first. The caller does not change the list.
func (h *History) Volumes() []*Volume { return h.volumes }

// Index is for its audit, its size, and the names of the files that a snapshot must have.
func (h *History) Index() *index.Set { return h.index }

// Adopt returns the history with one more volume, which the copy's state must durably name. Once it has returned, a start finds
// that volume adopted, and the copy's own rows can go. It first makes sure that the volume has just those. A copy that never had them passes nil.
func (h *History) Adopt(ctx context.Context, v *Volume, own Rows, rest func() error) (*History, error) {
	err := h.Accepts(v, h.volumes)
	if err == nil && own != nil {
		err = h.covers(v, own)
	}
	if err != nil {
		return nil, err
	}
	r, err := h.newReader(v)
	if err == nil {
		r.indexing = true
		err = r.readManifest(ctx)
	}
	if err == nil && v.Origin == "" { // Callers wait for an inherited one, so that is left to Restock.
		err = r.stock(ctx)
	}
	if err != nil {
		return nil, err
	}
	number := uint32(len(h.volumes) + 1)
	x, err := h.index.With(v.indexDigest(number), rest, func(add func(index.Entry) error) error {
		return r.eachEntry(ctx, number, rest, add)
	})
	if err != nil {
		return nil, err
	}
	return h.newHistory(append(slices.Clip(h.volumes), v), x), nil
}

// AdoptAll has the folder index all of some volumes, in one run, with no rows to compare them with.
func (c *Config) AdoptAll(ctx context.Context, named []*Volume, rest func() error) error {
	h, err := Open(*c, named)
	if err != nil {
		return err
	}
	defer func() { h.Release() }()
	advance := func(next *History, err error) error {
		if err == nil {
			h.Release()
			h = next
		}
		return err
	}
	for _, v := range named[len(h.volumes):] {
		if err := advance(h.Adopt(ctx, v, nil, rest)); err != nil {
			return err
		}
	}
	return advance(h.Compact(0, rest))
}

// Compact returns the same history, in which MayHave takes one read, and at most so much memory. Call it after Open and after Adopt.
func (h *History) Compact(memoryBytes int64, rest func() error) (*History, error) {
	x, err := h.index.Compact(memoryBytes, rest)
	if err != nil {
		return nil, err
	}
	next := *h
	next.index = x
	return &next, nil
}

// MayHave reports whether a key must be looked for with Get. It reads only the local disk. For a key that no volume has, it is
// true once in 2^64/n times with n cold keys, or if the key's group is cold.
func (h *History) MayHave(key []byte) (bool, error) {
	volumes, err := h.locate(key)
	return len(volumes) > 0, err
}

// HasTables reports whether a volume has rows of any table from first through last.
func (h *History) HasTables(first, last byte) bool {
	return slices.ContainsFunc(h.tables, func(t byte) bool { return first <= t && t <= last })
}

// MayHaveRun is to ScanRun what MayHave is to Get.
func (h *History) MayHaveRun(from, to []byte) (bool, error) {
	if !h.Grouped(from) {
		return slices.Contains(h.tables, from[0]), nil
	}
	for _, s := range runSpans(from, to) {
		if may, err := h.MayHave(s.from); may || err != nil {
			return may, err
		}
	}
	return false, nil
}

// locate returns the volumes that may have a key, newest first.
func (h *History) locate(key []byte) ([]uint32, error) {
	if h.guard != h.checksum() {
		return nil, errGuard
	} else if len(key) == 0 || !slices.Contains(h.tables, key[0]) {
		return nil, nil
	}
	return h.index.Find(h.fingerprint(key))
}
