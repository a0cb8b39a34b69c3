// Package archive reads and writes a cluster's backup, in a folder or in S3-compatible
// storage. It knows cells, keys and log entries, and nothing of what they mean.
//
// Objects are written once. A cell's home writes snapshots of its state, and bundles
// with the next piece of each of its cells' logs; a piece names the bundle with the one
// before it. The controller's leader then writes a manifest, which names the last bundle
// and the snapshots of every cell, once it has found them there (Checker). A cut can be
// restored once it has a manifest, until it expires (Expirer).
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

const (
	// magic starts every object, and holds the version of the format.
	magic     = "cellgate-archive 1\n"
	labelName = "label"
	// claimPrefix starts the name of an object that reserves a place while its label is written.
	claimPrefix = "claim-"
	// maxObjectBytes is several times the largest object that is written.
	maxObjectBytes = 256 << 20
	// callTimeout bounds one call to the storage.
	callTimeout = time.Minute
)

// ErrDamaged means that an object is not as it was written.
var ErrDamaged = errors.New("damaged")

// Archive is one cluster's backup. It is safe for concurrent use.
type Archive struct {
	label
	URL    string
	bucket bucket
}

// label is the first object of an archive.
type label struct {
	// ID is drawn when the archive is made. All other objects lie beneath it, so a
	// cluster that was told of another archive in the same place cannot touch them.
	ID string
	// Application names the program whose data it holds.
	Application string
	// Follows is the ID of the archive that its cluster had before, if any.
	Follows string
}

func (l *label) code(c *codec.Coder) {
	codec.String(c, &l.ID)
	codec.String(c, &l.Application)
	codec.String(c, &l.Follows)
}

// Create makes an archive in a place that holds nothing. Of several calls at once, at most one succeeds:
// each leaves a claim, and then gives way to any other claim or label. Not every S3 server has conditional writes.
func Create(ctx context.Context, url, application string) (*Archive, error) {
	return CreateAfter(ctx, url, application, "")
}

// CreateAfter is Create for a cluster whose last archive has an ID.
func CreateAfter(ctx context.Context, url, application, last string) (*Archive, error) {
	b, err := openBucket(url)
	if err != nil {
		return nil, err
	}
	a := &Archive{label: label{randomName(), application, last}, URL: url, bucket: b}
	return a, a.create(ctx)
}

func (a *Archive) create(ctx context.Context) error {
	claim := claimPrefix + a.ID
	if err := a.holdsOnly(ctx, claim); err != nil {
		return err
	}
	written, err := []string{claim}, a.put(ctx, claim, nil)
	if err == nil {
		err = a.holdsOnly(ctx, claim)
	}
	if err == nil {
		// A put that fails may have taken effect. No rival writes a label while the claim is there.
		err = a.putCoded(ctx, labelName, a.code)
		if err != nil {
			written = []string{labelName, claim}
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	// A claim that stays beside its label does no harm.
	left := a.bucket.remove(ctx, written)
	if left != nil && err != nil {
		return fmt.Errorf("%w\nbefore trying again, remove %s if the place has them: %w", err, strings.Join(written, " and "), left)
	}
	return err
}

func (a *Archive) holdsOnly(ctx context.Context, claim string) error {
	var found string
	err := a.list(ctx, "", "", func(name string) bool {
		if name != claim {
			found = name
		}
		return found == ""
	})
	if err != nil {
		return err
	}
	// A rival may have swapped its claim for a label during the listing.
	if err := a.find(ctx, labelName); err == nil {
		found = labelName
	} else if !errors.Is(err, ErrMissing) {
		return err
	}
	if found != "" {
		return fmt.Errorf("%s is not empty: it holds %s; a new archive needs a place of its own", a.URL, found)
	}
	return nil
}

// Abandon removes an archive that has no cut, so that its place is empty again.
func (a *Archive) Abandon(ctx context.Context) error {
	names, hasCut := []string{labelName, claimPrefix + a.ID}, false
	err := a.list(ctx, a.ID+"/", "", func(name string) bool {
		names, hasCut = append(names, name), strings.HasPrefix(name, a.manifests())
		return !hasCut
	})
	err = cmp.Or(err, a.Check(ctx))
	if err != nil || hasCut {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return a.fault(labelName, a.bucket.remove(ctx, names))
}

// Open opens the archive at a URL.
func Open(ctx context.Context, url string) (*Archive, error) {
	b, err := openBucket(url)
	if err != nil {
		return nil, err
	}
	a := &Archive{URL: url, bucket: b}
	if err := a.getCoded(ctx, labelName, a.code); err != nil {
		return nil, fmt.Errorf("cannot open an archive: %w", err)
	}
	return a, nil
}

// OpenOwn opens an archive for writing, unless the place has passed to another.
func OpenOwn(ctx context.Context, url, id string) (*Archive, error) {
	b, err := openBucket(url)
	if err != nil {
		return nil, err
	}
	a := &Archive{label: label{ID: id}, URL: url, bucket: b}
	return a, a.Check(ctx)
}

// Check makes sure that the place still holds this archive.
func (a *Archive) Check(ctx context.Context) error {
	var found label
	if err := a.getCoded(ctx, labelName, found.code); err != nil || found.ID == a.ID {
		return err
	}
	return a.fault(labelName, errors.New("the place now holds another archive"))
}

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
	return fmt.Errorf("%s/%s: %w", strings.TrimRight(place, "/"), name, err)
}

// checksum covers the name too, so that one object cannot pass for another.
func checksum(name string, data []byte) []byte {
	h := sha256.New()
	h.Write([]byte(name + "\x00"))
	h.Write(data)
	return h.Sum(nil)
}

func (a *Archive) put(ctx context.Context, name string, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	data := make([]byte, len(magic), len(magic)+s2.MaxEncodedLen(len(body))+sha256.Size)
	copy(data, magic)
	data = append(data, s2.Encode(data[len(magic):cap(data)], body)...)
	return a.fault(name, a.bucket.put(ctx, name, append(data, checksum(name, data)...)))
}

// find returns ErrMissing unless an object is there.
func (a *Archive) find(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return a.fault(name, a.bucket.find(ctx, name))
}

func (a *Archive) get(ctx context.Context, name string) (body []byte, err error) {
	err = a.usePacked(ctx, name, func(packed []byte) (err error) {
		body, err = s2.Decode(nil, packed)
		return err
	})
	return body, err
}

// usePacked passes on an object's body, checked and still compressed.
func (a *Archive) usePacked(ctx context.Context, name string, use func(packed []byte) error) error {
	getting, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	data, err := a.bucket.get(getting, name)
	if err != nil {
		return a.fault(name, err)
	}
	return a.fault(name, inTurn(ctx, func() error {
		end := len(data) - sha256.Size
		if end < 0 || !bytes.Equal(data[end:], checksum(name, data[:end])) {
			return fmt.Errorf("%w: its checksum is wrong", ErrDamaged)
		}
		packed, ok := bytes.CutPrefix(data[:end], []byte(magic))
		if size, err := s2.DecodedLen(packed); !ok || err != nil || size > maxObjectBytes {
			return errors.New("it is in a format that this release does not read")
		}
		return use(packed)
	}))
}

func (a *Archive) list(ctx context.Context, folder, after string, visit func(name string) bool) error {
	// A listing may be long, so the limit is on its silences.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(callTimeout, func() { cancel(fmt.Errorf("no answer in %v", callTimeout)) })
	defer silence.Stop()
	err := a.bucket.list(ctx, folder, after, func(name string) bool {
		silence.Stop()
		defer silence.Reset(callTimeout)
		return visit(name)
	})
	if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	return a.fault(folder, err)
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
