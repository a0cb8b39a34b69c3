package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/ferrowise/cellgate/codec"
)

// This file names, seals and checks single objects.

const (
	// magic starts every object, and holds the version of the format.
	magic = "cellgate-archive 1\n"
	// finalizedMagic starts a manifest of a cluster past version.V1. So b12e7723, which could not read its rows, refuses the cut.
	finalizedMagic = "cellgate-archive 2\n"
	// encryptedMagic and volumeMagic are explained in encrypt.go and volumes.go.
	encryptedMagic, volumeMagic = "cellgate-archive 3\n", "cellgate-archive 4\n"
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

func (a *Archive) fault(name string, err error) error { return faultAt(a.URL, name, err) }

func faultAt(url, name string, err error) error {
	if err == nil {
		return nil
	}
	place, _, _ := strings.Cut(url, "?")
	return &PlaceError{fmt.Errorf("%s/%s: %w", strings.TrimRight(place, "/"), name, err), name}
}

// checksum covers the name too, so that one object cannot pass for another.
func checksum(name string, data []byte) []byte {
	h := sha256.New()
	h.Write([]byte(name + "\x00"))
	h.Write(data)
	return h.Sum(nil)
}

// seal returns the bytes that are stored for an object.
func seal(name string, body []byte) []byte { return sealAs(magic, name, body) }

func sealAs(magic, name string, body []byte) []byte {
	data := make([]byte, len(magic), len(magic)+s2.MaxEncodedLen(len(body))+sha256.Size)
	copy(data, magic)
	data = append(data, s2.Encode(data[len(magic):cap(data)], body)...) //nolint:staticcheck // The format has S2.
	return append(data, checksum(name, data)...)
}

func (a *Archive) put(ctx context.Context, name string, body []byte) error {
	return a.putSealed(ctx, name, seal(name, body))
}

func (a *Archive) putSealed(ctx context.Context, name string, data []byte) error {
	return a.call(ctx, name, func(ctx context.Context) error { return a.bucket.put(ctx, name, data) })
}

// find returns ErrMissing unless an object is there.
func (a *Archive) find(ctx context.Context, name string) error {
	loose := func() error {
		return a.call(ctx, name, func(ctx context.Context) error { return a.bucket.find(ctx, name) })
	}
	return a.looseOrPacked(ctx, name, loose, func(sealed []byte) error { return checkSeal(name, sealed) })
}

func (a *Archive) remove(ctx context.Context, names []string) error {
	return a.call(ctx, names[0], func(ctx context.Context) error { return a.bucket.remove(ctx, names) })
}

func (a *Archive) get(ctx context.Context, name string) (body []byte, err error) {
	err = a.useCompressed(ctx, name, func(compressed []byte) (err error) {
		body, err = s2.Decode(nil, compressed)
		return err
	})
	return body, err
}

var errChecksum = fmt.Errorf("%w: its checksum is wrong", ErrDamaged)

// useCompressed passes on an object's body, checked and still compressed.
func (a *Archive) useCompressed(ctx context.Context, name string, use func(compressed []byte) error) error {
	return a.useStored(ctx, name, func(sealed []byte) error { return a.useDecrypted(name, sealed, use) })
}

// useLoose passes on the bytes that are stored under a name. If they fail their checksum, the storage must vouch for them.
func (a *Archive) useLoose(ctx context.Context, name string, use func(data []byte) error) error {
	var outcome error
	err := a.call(ctx, name, func(calling context.Context) error {
		data, err := a.bucket.get(calling, name)
		if err != nil {
			return err
		}
		outcome = inTurn(ctx, func() error { return use(data) })
		if errors.Is(outcome, errChecksum) {
			return a.bucket.confirm(calling, name, data)
		}
		return nil
	})
	return cmp.Or(err, a.fault(name, outcome))
}

func hasMagic(data []byte) bool {
	return slices.Contains([]string{magic, finalizedMagic, encryptedMagic, volumeMagic}, string(data[:min(len(magic), len(data))]))
}

var errFormat = errors.New("it is in a format that this release does not read")

// bodyOf returns what lies between an object's first line and its checksum.
func bodyOf(name string, data []byte) ([]byte, error) {
	end := len(data) - sha256.Size
	if end < 0 || !bytes.Equal(data[end:], checksum(name, data[:end])) {
		return nil, errChecksum
	} else if !hasMagic(data[:end]) {
		return nil, errFormat
	}
	return data[len(magic):end], nil
}

func checkSeal(name string, data []byte) error {
	_, err := bodyOf(name, data)
	return err
}

func useChecked(name string, data []byte, use func(compressed []byte) error) error {
	compressed, err := bodyOf(name, data)
	if err != nil {
		return err
	}
	return useBounded(compressed, use)
}

func useBounded(compressed []byte, use func(compressed []byte) error) error {
	if size, err := s2.DecodedLen(compressed); err != nil || size > maxObjectBytes {
		return errFormat
	}
	return use(compressed)
}

// Objects are laid out as messages are, so that a later release can add fields.

func (a *Archive) putCoded(ctx context.Context, name string, code func(*codec.Coder)) error {
	return a.put(ctx, name, encode(code))
}

func (a *Archive) getCoded(ctx context.Context, name string, code func(*codec.Coder)) error {
	return a.useCompressed(ctx, name, decoder(code))
}

func encode(code func(*codec.Coder)) []byte {
	c := codec.WireWriter(nil)
	code(&c)
	return c.Buffer()
}

func decoder(code func(*codec.Coder)) func(compressed []byte) error {
	return func(compressed []byte) error {
		body, err := s2.Decode(nil, compressed)
		if err != nil {
			return err
		}
		c := codec.WireReader(body)
		code(&c)
		return c.Done()
	}
}
