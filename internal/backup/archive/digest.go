package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// That each object of a snapshot is sound does not show that it lists them all. So it has the digest which the cell's log gives
// its append-only tables, and its segments must add up to that. A segment's name has its share, and a cold volume's description has that one's.

var errShort = fmt.Errorf("%w: its segments do not add up to the digests in the cell's log", ErrDamaged)

// coldCopies returns the segments that are copies of the cell's cold volumes.
func (l *SegmentList) coldCopies() []Segment {
	if i := slices.IndexFunc(l.Segments, func(g Segment) bool { return g.Name != segment.Name{} }); i >= 0 {
		return l.Segments[:i]
	}
	return l.Segments
}

// namedDigest is the share of the others.
func (l *SegmentList) namedDigest() (sum uint64) {
	for _, g := range l.Segments {
		sum += g.Digest
	}
	return sum
}

func digestOf(v *cold.Volume) uint64 {
	var added integrity.Digests
	v.AddTo(&added)
	return added.Total()
}

// Digest returns what the segments add up to. volumes has the description of each that is one.
func (l *SegmentList) Digest(volumes []*cold.Volume) uint64 {
	sum := l.namedDigest()
	for _, v := range volumes[:min(len(volumes), len(l.coldCopies()))] {
		sum += digestOf(v)
	}
	return sum
}

// checkDigest reads only the descriptions of the volumes that are new since a sound snapshot, whose list is known.
func (a *Archive) checkDigest(ctx context.Context, s *msg.Snapshot, l *SegmentList, sound *msg.Snapshot, known *SegmentList) error {
	if !s.Digested {
		return nil
	}
	var sum atomic.Uint64
	sum.Store(l.namedDigest())
	unread, checked := l.coldCopies(), known.coldCopies()
	if sound.Digested && len(checked) > 0 && slices.Equal(checked, unread[:min(len(unread), len(checked))]) {
		sum.Add(sound.SealedDigest - known.namedDigest())
		unread = unread[len(checked):]
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(checksAtOnce)
	for i := 0; i < len(unread) && ctx.Err() == nil; i++ {
		all.Go(func() error {
			g := &unread[i]
			v, err := a.getVolume(ctx, g)
			if err == nil {
				sum.Add(digestOf(v))
			}
			return a.noteIfDamaged(ctx, g.partName(g.Parts-1), err)
		})
	}
	stopped := ctx.Err()
	if err := cmp.Or(all.Wait(), stopped); err != nil || sum.Load() == s.SealedDigest {
		return err
	}
	return a.fault(s.Name, errShort)
}
