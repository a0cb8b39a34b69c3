package archive

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A restored cell reads the volumes that it has inherited where they lie, until its stores have fetched them.

// Origin says where a segment that is a volume lies, for Origins. No archive's URL has a fragment.
// It ends in a random word, so that no receipt of an earlier restore counts for this one.
func (a *Archive) Origin(g *Segment) string { return a.URL + "#" + g.Folder + "#" + randomName() }

// FindVolume returns the origin of a cell's newest whole segment with a label, or nothing.
func (a *Archive) FindVolume(ctx context.Context, id cell.ID, label string) (origin string, err error) {
	whole, err := a.wholeSegments(ctx, id)
	for _, g := range whole {
		if g.Label() == label {
			origin = a.Origin(&g)
		}
	}
	return origin, err
}

// FindParts fails if one of a cell's segments lacks a part, or has one that an audit has found damaged. It reads only those that are in doubt.
func (r *Reader) FindParts(ctx context.Context, id cell.ID, segments []Segment) error {
	if len(segments) == 0 {
		return nil
	}
	whole, err := r.archive.wholeSegments(ctx, id)
	if err != nil {
		return err
	}
	for _, g := range segments {
		if _, found := slices.BinarySearchFunc(whole, g.Folder, func(w Segment, folder string) int { return strings.Compare(w.Folder, folder) }); found {
			continue
		}
		for _, name := range g.partNames() {
			if err := r.insist(ctx, func() error { return r.archive.readPart(ctx, name) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// Origins reads volumes in any archives. It is safe for concurrent use.
type Origins struct {
	Keys Keys
	// opened has an *Archive for each URL.
	opened sync.Map
}

// Get is a cold.Origins.
func (o *Origins) Get(ctx context.Context, origin string, number, offset, length int) ([]byte, error) {
	place, folder, _ := strings.Cut(origin, "#")
	folder, _, _ = strings.Cut(folder, "#")
	found, ok := o.opened.Load(place)
	if !ok {
		b, err := openBucket(place)
		if err != nil {
			return nil, errors.New(faultAt(place, folder, err).Error()) // It says nothing of the object.
		}
		found, _ = o.opened.LoadOrStore(place, &Archive{URL: place, Keys: o.Keys, bucket: b})
	}
	a, name := found.(*Archive), partName(folder, uint64(number))
	data, err := a.getRange(ctx, name, len(volumeMagic)+offset, length)
	if call, ok := errors.AsType[*url.Error](err); ok { // It would repeat the long name, and status has room for little.
		return nil, a.fault(name, call.Err)
	} else if err != nil {
		return nil, err
	}
	return data, a.crypt(name, offset, data)
}
