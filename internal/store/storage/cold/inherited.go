package cold

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

// A restored cell has volumes that lie at first only at their Origin, in the backup. If there are places, its home gives those to them,
// as it does any volume. Otherwise each copy fetches them into its own folder. There an object is a kept file, which is named by its hash.
//
// A receipt says that a copy no longer needs the origin, and is a kept file too. With that for its own folder, a copy that lacks an object is damaged.

// ErrUnplaced means that the places are not yet proven to hold an inherited volume.
var ErrUnplaced = errors.New("the places have yet to be given an inherited volume")

const keptPrefix = "inherited-"

// Origins is like Place.Get, for one of the objects of the volume at an origin.
type Origins func(ctx context.Context, origin string, number, offset, length int) ([]byte, error)

// originPlace has one object, under any name.
type originPlace struct {
	get    Origins
	origin string
	number int
}

func (p originPlace) Get(ctx context.Context, _ string, offset, length int) ([]byte, error) {
	return p.get(ctx, p.origin, p.number, offset, length)
}

func (originPlace) Put(context.Context, string, []byte) error { return errors.ErrUnsupported }

// get returns a sound range of an object, from wherever that is.
func (r *reader) get(ctx context.Context, number int, o object, offset, length int, sound func([]byte) bool) ([]byte, error) {
	v, places := r.volume, r.Places
	if v.Origin != "" {
		if data := r.readKept(o, offset, length, sound); data != nil {
			return data, nil
		}
	}
	if r.borrows(v) && r.Origins != nil {
		places = r.withOrigin(number)
	}
	return places.get(ctx, v.objectName(number, o), offset, length, sound)
}

// borrows reports whether a volume is inherited, and the copy does not know the places to have it.
func (c *Config) borrows(v *Volume) bool {
	return v.Origin != "" && (c.Places == nil || c.KeptIn == "" || !c.hasReceipt(v, false))
}

// withOrigin suspects no object, since a place need not have it yet.
func (r *reader) withOrigin(number int) *Places {
	p := &Places{all: []*place{{Place: originPlace{r.Origins, r.volume.Origin, number}}}}
	switch {
	case r.Places == nil:
	case r.indexing:
		p.all = append(p.all, r.Places.all...)
	default:
		p.all = slices.Concat(r.Places.all, p.all)
	}
	return p
}

// readKept returns nil unless the folder has the bytes.
func (r *reader) readKept(o object, offset, length int, sound func([]byte) bool) []byte {
	if r.KeptIn == "" {
		return nil
	}
	path := r.keptPath(o.hash)
	file, err := r.Dir.FS.Open(path, vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) && (!r.hasReceipt(r.volume, true) || r.hasKept(o.hash)) {
		return nil
	}
	data := make([]byte, length)
	if err == nil {
		err = errors.Join(immutable.ReadFull(file, data, int64(offset)), file.Close())
	}
	if err == nil && sound(data) {
		return data
	} else if r.Spoilt != nil {
		r.Spoilt(keptFailed(path, cmp.Or(err, errAltered)))
	}
	return nil
}

func keptFailed(path string, err error) error {
	if errors.Is(err, errAltered) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: %w", files.ErrDamaged, err)
	}
	return &immutable.Error{Path: path, Err: files.AsDamage(err)}
}

func (r *reader) fetchObject(ctx context.Context, p part) ([]byte, error) {
	return r.fetchStored(ctx, p.number, p.object, block{0, p.size, p.hash})
}

// Probe makes sure that a volume's manifest can be read at its origin, and decrypted.
func (c Config) Probe(ctx context.Context, v *Volume) error {
	c.Places, c.KeptIn = nil, ""
	r, err := c.newReader(v)
	if err == nil {
		_, err = r.fetch(ctx, 0, v.manifest, v.listing())
	}
	return err
}

func keptName(h hash) string { return keptPrefix + hex.EncodeToString(h[:]) }

func (c *Config) keptPath(h hash) string { return c.Dir.FS.PathJoin(c.KeptIn, keptName(h)) }

// ParseKept takes the name of any file, and returns the two halves of a kept one's hash.
func ParseKept(file string) (high, low uint64, ok bool) {
	digits, ok := strings.CutPrefix(file, keptPrefix)
	h, err := hex.DecodeString(digits)
	if !ok || err != nil || len(h) != len(hash{}) || keptName(hash(h)) != file {
		return 0, 0, false
	}
	return byteOrder.Uint64(h), byteOrder.Uint64(h[8:]), true
}

// IsKept reports whether a name is that of a kept file.
func IsKept(file string) bool {
	_, _, ok := ParseKept(file)
	return ok
}

// CheckKept reads a kept file, and compares it with its name.
func CheckKept(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return keptFailed(path, err)
	}
	defer file.Close()
	if _, err := ReadKept(fs.PathBase(path), file); err != nil {
		return keptFailed(path, err)
	}
	return nil
}

// ReadKept returns the contents of a kept file, if they fit its name.
func ReadKept(name string, contents io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(contents, maxObjectBytes))
	if err == nil && keptName(hashOf(data)) != name {
		return nil, errAltered
	}
	return data, err
}

// receipt returns the contents of one. It says that the copy's own folder has all of a volume, or else that the places do.
func (v *Volume) receipt(own bool) []byte {
	return fmt.Appendf(nil, "fetched %x, into the folder: %t\n", hashOf([]byte(v.Origin)), own)
}

// hasReceipt reports whether the copy has fetched a volume into its own folder, or into the places.
func (c *Config) hasReceipt(v *Volume, own bool) bool { return c.hasKept(hashOf(v.receipt(own))) }

// HasFetched reports whether it has done either.
func (c *Config) HasFetched(v *Volume) bool { return c.hasReceipt(v, true) || c.hasReceipt(v, false) }

func (c *Config) hasKept(h hash) bool {
	_, err := c.Dir.FS.Stat(c.keptPath(h))
	return err == nil
}

// Keeper is how a copy lets Fetch change its folder.
type Keeper interface {
	// Keep durably adds a kept file, and Drop removes some in order. Neither happens while a snapshot lists them.
	Keep(file string, data []byte) error
	Drop(files []string) error
	// Rest comes after each object, and ends the work with its error.
	Rest(bytes int) error
}

// Fetch makes the copy independent of an inherited volume's origin, or with places, finds that it is. If it is so already, it only makes sure that no kept file has gone.
func (c *Config) Fetch(ctx context.Context, v *Volume, k Keeper) error {
	own := c.hasReceipt(v, true)
	if !own && c.hasReceipt(v, false) {
		return nil
	}
	if c.Places != nil && (c.Places.Hold == nil || !c.Places.Hold(ctx, v)) {
		return ErrUnplaced
	}
	r, err := c.openVolume(ctx, v)
	if err != nil {
		return err
	}
	if c.Places == nil {
		return r.fetchIntoFolder(ctx, k, own)
	}
	unneeded := []string{keptName(hashOf(v.receipt(true)))}
	for _, p := range r.objects() {
		unneeded = append(unneeded, keptName(p.hash))
	}
	if err := k.Drop(unneeded); err != nil {
		return err
	}
	return k.Keep(keptName(hashOf(v.receipt(false))), v.receipt(false))
}

// FetchLent takes from another copy's folder the objects of a volume that this one lacks. Fetch and Adopt then need no origin.
func (c *Config) FetchLent(ctx context.Context, v *Volume, k Keeper, lent func(file string) io.Reader) error {
	take := func(o object) error {
		if c.hasKept(o.hash) {
			return nil
		}
		data, err := ReadKept(keptName(o.hash), lent(keptName(o.hash)))
		if err != nil {
			return err
		}
		return cmp.Or(k.Keep(keptName(o.hash), data), k.Rest(o.size))
	}
	if err := take(v.manifest); err != nil {
		return err
	}
	r, err := c.openVolume(ctx, v)
	for i := 0; err == nil && i < len(r.parts); i++ {
		err = take(r.parts[i].object)
	}
	return err
}

func (r *reader) fetchIntoFolder(ctx context.Context, k Keeper, whole bool) error {
	for _, p := range r.objects() {
		if r.hasKept(p.hash) {
			continue
		} else if whole {
			return keptFailed(r.keptPath(p.hash), fs.ErrNotExist)
		}
		stored, err := r.fetchObject(ctx, p)
		if err == nil {
			err = k.Keep(keptName(p.hash), stored)
		}
		if err := cmp.Or(err, k.Rest(p.size)); err != nil {
			return err
		}
	}
	if whole {
		return nil
	}
	return k.Keep(keptName(hashOf(r.volume.receipt(true))), r.volume.receipt(true))
}
