// Package archive reads and writes a cluster's backup, in a folder or in S3-compatible
// storage. It knows cells, keys and log entries, and nothing of what they mean.
//
// Objects are written once. A cell's home writes snapshots of its state, and bundles
// with the next piece of each of its cells' logs; a piece names the bundle with the one
// before it. The backup's keeper then writes a manifest, which names the last bundle
// and the snapshots of every cell, once it has found them there (Checker). A cut can be
// restored once it has a manifest, until it expires (Expirer).
//
// # Objects
//
// An object is the line "cellgate-archive 1", a body compressed with S2, and a SHA-256 of its name and of those.
// From the cluster's version 2, that line has a 2 in a manifest, a 3 if the object is encrypted, and a 4 in a volume. The storage may list objects in any order.
//
//	label                 the archive's id, its application, and the id of the cluster's archive before it
//	claim-ID              nothing; it reserves the place while the label is written
//	ID/snapshots/CELL/…   a cell's hot keys in order, in parts of 4 MiB, and a list of its segments
//	ID/segments/N/CELL/…  a segment's keys or a volume, in parts of 16 MiB, kept while any kept snapshot lists it
//	ID/log/…              a bundle
//	ID/cuts/…             a manifest; newer ones sort first
//	ID/partial/…          the manifest of a cut that lacks some cells' last writes; see partial.go
//	ID/packs/…            the old bundles or manifests of one subfolder, joined; see pack.go
//	ID/packed/…           the names of a subfolder's packs, so that no short listing can hide one
//	ID/retention/…        nothing; its name has a retention and when it was set
//	ID/announced          a recent manifest's name, so that no short listing can hide it
//	ID/announced-after/…  the name of the manifest that follows a recent one; see announced.go
//	ID/retained           the latest retention's name
//	ID/damage             the latest loss that was found, and when
//	ID/consent            the history of the members' log whose keepers may remove cuts; see consent.go
//	ID/expired            the highest cut that was removed, so that a longer retention takes none for lost
//	ID/pins/…             the segments that a restored cluster borrows, which do not expire; see pins.go
//	ID/pinned             the pins' names
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	labelName = "label"
	// claimPrefix starts the name of an object that reserves a place while its label is written.
	claimPrefix = "claim-"
)

// Archive is one cluster's backup. It is safe for concurrent use.
type Archive struct {
	label
	URL string
	// Keys may be set before the archive is used.
	Keys   Keys
	bucket bucket
	// patience is nil unless calls that fail are repeated.
	patience *patience
	packs    packCache
	readings readings
	// followed is the manifest at which the links last ended.
	followed atomic.Pointer[string]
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
	// Regions is its cluster's cell.Regions, as text. Under any others its ids would be in the wrong cells.
	Regions string
}

func (l *label) code(c *codec.Coder) {
	codec.String(c, &l.ID)
	codec.String(c, &l.Application)
	codec.String(c, &l.Follows)
	codec.String(c, &l.Regions)
}

// Create makes an archive in a place that holds nothing. Of several calls at once, at most one succeeds:
// each leaves a claim, and then gives way to any other claim or label. Not every S3 server has conditional writes.
func Create(ctx context.Context, url, application string) (*Archive, error) {
	return CreateAfter(ctx, url, application, nil, "")
}

// CreateAfter is Create for a cluster that has regions, or whose last archive has an ID.
func CreateAfter(ctx context.Context, url, application string, regions cell.Regions, last string) (*Archive, error) {
	b, err := openBucket(url)
	if err != nil {
		return nil, err
	}
	a := &Archive{label: label{randomName(), application, last, regions.String()}, URL: url, bucket: b}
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
	err := a.scan(ctx, "", "", func(name string) bool {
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
	err := a.scan(ctx, a.ID+"/", "", func(name string) bool {
		names, hasCut = append(names, name), strings.HasPrefix(name, a.manifests())
		return !hasCut
	})
	announced, unknown := a.Announced(ctx)
	err = cmp.Or(err, unknown, a.Check(ctx))
	if err != nil || hasCut || announced != 0 {
		return err
	}
	return a.remove(ctx, names)
}

// Open opens the archive at a URL.
func Open(ctx context.Context, url string) (*Archive, error) { return open(ctx, url, nil) }

func open(ctx context.Context, url string, p *patience) (*Archive, error) {
	b, err := openBucket(url)
	if err != nil {
		return nil, err
	}
	a := &Archive{URL: url, bucket: b, patience: p}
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

var errReplaced = errors.New("the place now holds another archive")

// Check makes sure that the place still holds this archive.
func (a *Archive) Check(ctx context.Context) error {
	var found label
	if err := a.getCoded(ctx, labelName, found.code); err != nil || found.ID == a.ID {
		return err
	}
	return a.fault(labelName, errReplaced)
}
