package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/ferrowise/cellgate/codec"
)

// This file names, packs and checks single objects.

const (
	// magic starts every object, and holds the version of the format.
	magic = "cellgate-archive 1\n"
	// maxObjectBytes is several times the largest object that is written.
	maxObjectBytes = 256 << 20
	// callTimeout bounds one call to the storage.
	callTimeout = time.Minute
)

// ErrDamaged means that an object is not as it was written.
var ErrDamaged = errors.New("damaged")

func randomName() string { return strings.ToLower(rand.Text()[:10]) }

// numbered gives names that sort as their numbers do, in folders of 16^digits.
func numbered(n uint64, digits int) string {
	s := fmt.Sprintf("%016x", n)
	return s[:16-digits] + "/" + s[16-digits:]
}

// parseNumbered reads the number that starts a name beneath its folder.
func parseNumbered(name string) (uint64, bool) {
	digits, _, _ := strings.Cut(strings.Replace(name, "/", "", 1), "-")
	n, err := strconv.ParseUint(digits, 16, 64)
	return n, err == nil && len(digits) == 16
}

func (a *Archive) fault(name string, err error) error {
	if err == nil {
		return nil
	}
	place, _, _ := strings.Cut(a.URL, "?")
	return &PlaceError{fmt.Errorf("%s/%s: %w", strings.TrimRight(place, "/"), name, err)}
}

// checksum covers the name too, so that one object cannot pass for another.
func checksum(name string, data []byte) []byte {
	h := sha256.New()
	h.Write([]byte(name + "\x00"))
	h.Write(data)
	return h.Sum(nil)
}

func (a *Archive) put(ctx context.Context, name string, body []byte) error {
	data := make([]byte, len(magic), len(magic)+s2.MaxEncodedLen(len(body))+sha256.Size)
	copy(data, magic)
	data = append(data, s2.Encode(data[len(magic):cap(data)], body)...)
	data = append(data, checksum(name, data)...)
	return a.call(ctx, name, func(ctx context.Context) error { return a.bucket.put(ctx, name, data) })
}

// find returns ErrMissing unless an object is there.
func (a *Archive) find(ctx context.Context, name string) error {
	return a.call(ctx, name, func(ctx context.Context) error { return a.bucket.find(ctx, name) })
}

func (a *Archive) remove(ctx context.Context, names []string) error {
	return a.call(ctx, names[0], func(ctx context.Context) error { return a.bucket.remove(ctx, names) })
}

func (a *Archive) get(ctx context.Context, name string) (body []byte, err error) {
	err = a.usePacked(ctx, name, func(packed []byte) (err error) {
		body, err = s2.Decode(nil, packed)
		return err
	})
	return body, err
}

var errChecksum = fmt.Errorf("%w: its checksum is wrong", ErrDamaged)

// usePacked passes on an object's body, checked and still compressed.
func (a *Archive) usePacked(ctx context.Context, name string, use func(packed []byte) error) error {
	var outcome error
	err := a.call(ctx, name, func(calling context.Context) error {
		data, err := a.bucket.get(calling, name)
		if err != nil {
			return err
		}
		outcome = inTurn(ctx, func() error { return useChecked(name, data, use) })
		if errors.Is(outcome, errChecksum) {
			return a.bucket.confirm(calling, name, data)
		}
		return nil
	})
	return cmp.Or(err, a.fault(name, outcome))
}

func useChecked(name string, data []byte, use func(packed []byte) error) error {
	end := len(data) - sha256.Size
	if end < 0 || !bytes.Equal(data[end:], checksum(name, data[:end])) {
		return errChecksum
	}
	packed, ok := bytes.CutPrefix(data[:end], []byte(magic))
	if size, err := s2.DecodedLen(packed); !ok || err != nil || size > maxObjectBytes {
		return errors.New("it is in a format that this release does not read")
	}
	return use(packed)
}

// Objects are laid out as messages are, so that a later release can add fields.

func (a *Archive) putCoded(ctx context.Context, name string, code func(*codec.Coder)) error {
	c := codec.WireWriter(nil)
	code(&c)
	return a.put(ctx, name, c.Buffer())
}

func (a *Archive) getCoded(ctx context.Context, name string, code func(*codec.Coder)) error {
	return a.usePacked(ctx, name, func(packed []byte) error {
		body, err := s2.Decode(nil, packed)
		if err != nil {
			return err
		}
		c := codec.WireReader(body)
		code(&c)
		return c.Done()
	})
}
