package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

const (
	// copiesAtOnce covers the round trips of small volumes. Each copy holds two of its objects.
	copiesAtOnce = 4
	// copyEachMiB is about the work of hashing and encrypting so much, for a snapshot's rests.
	copyEachMiB = 2 * time.Millisecond
	// indexStep is about the work between two rests, as the index of cold keys is read.
	indexStep = time.Millisecond / 4
)

// labelOf stands for a keying, so that no snapshot lists a volume whose fingerprints its cell could not use.
func labelOf(k *period.Keying) string {
	_, value := k.Row()
	return fmt.Sprintf("%.8x", sha256.Sum256(value))
}

func labelOfCopy(v *cold.Volume) string { return path.Base(v.Folder()) }

// FindVolume returns the origin of the running backup's copy of a cold volume. That is empty if there is none, or the archive does not answer.
func (u *Uploader) FindVolume(ctx context.Context, id cell.ID, v *cold.Volume) string {
	j := u.current()
	if j == nil {
		return ""
	}
	a, err := j.open(ctx)
	if err != nil {
		return ""
	}
	origin, _ := a.FindVolume(ctx, id, labelOfCopy(v)) // The caller comes again.
	return origin
}

// uploadVolume stores one of the view's segments as a volume. It is finished only once the segment has passed its audit.
func (s *sealedRows) uploadVolume(ctx context.Context, g *segment.Segment) (*archive.Segment, error) {
	keys, err := s.archive.Keys.Ring()
	if err != nil {
		return nil, err
	}
	uploaded, err := s.archive.NewVolume(s.head.Cell, s.head.Seq, g.Name, labelOf(s.keying))
	if err != nil {
		return nil, err
	}
	began := time.Now()
	put := func(number int, stored []byte) error {
		defer func(waited time.Time) { began = began.Add(time.Since(waited)) }(time.Now())
		return s.archive.PutVolumeObject(ctx, uploaded, number, stored)
	}
	v, err := cold.BuildFor(ctx, put, s.head.Cell, cold.Keying{Secret: s.keying.Secret, Numbered: s.keying.Numbered}, keys, func(visit func(key, value []byte) error) error {
		var failure error
		err := s.view.AuditSegment(g, func(key, value []byte) {
			if failure == nil {
				failure = visit(key, value)
			}
		}, func() error {
			if failure == nil {
				failure, began = s.rest(time.Since(began)), time.Now()
			}
			return failure
		})
		if err != nil {
			return err
		}
		return failure
	})
	if err != nil {
		return nil, err
	}
	if err := v.Matches(g.Sums()); err != nil {
		return nil, err
	}
	v.SetDigests(g.Digests())
	return uploaded, s.archive.FinishVolume(ctx, uploaded, v)
}

// copyVolumes returns the archive's own copy of each volume that the view has adopted, and makes those that are not among held.
// So no cut needs a place of the cluster's history. One that every place has lost may get a stub.
func (s *sealedRows) copyVolumes(whole context.Context, h *cold.History, held []archive.Segment) ([]archive.Segment, error) {
	byLabel := map[string]archive.Segment{}
	for _, g := range slices.Backward(held) {
		byLabel[g.Label()] = g
	}
	copies := make([]archive.Segment, len(h.Volumes()))
	stubbed := make([]bool, len(copies))
	all, ctx := errgroup.WithContext(whole)
	all.SetLimit(copiesAtOnce)
	for i, v := range h.Volumes() {
		if g, found := byLabel[labelOfCopy(v)]; found {
			copies[i] = g
			continue
		}
		all.Go(func() (err error) {
			copies[i], err = s.copyVolume(ctx, h, v)
			if errors.Is(err, cold.ErrDamaged) { // One read may have been garbled on its way.
				copies[i], err = s.copyVolume(ctx, h, v)
			}
			if errors.Is(err, cold.ErrDamaged) {
				stubbed[i], err = true, s.mayLack(ctx, v, err)
			}
			return err
		})
	}
	err := all.Wait()
	for i := 0; i < len(copies) && err == nil; i++ {
		if stubbed[i] {
			copies[i], err = s.uploadStub(whole, h, i, stubbed)
		}
	}
	return copies, err
}

func (s *sealedRows) copyVolume(ctx context.Context, h *cold.History, v *cold.Volume) (archive.Segment, error) {
	g, err := s.archive.NewVolume(s.head.Cell, s.head.Seq, segment.Name{}, labelOfCopy(v))
	if err != nil {
		return archive.Segment{}, err
	}
	err = h.CopyVolume(ctx, v, s.putInto(ctx, g))
	if err == nil {
		err = s.archive.FinishVolume(ctx, g, v)
	}
	return *g, err
}

func (s *sealedRows) putInto(ctx context.Context, g *archive.Segment) cold.PutObject {
	return func(number int, stored []byte) error {
		if err := s.archive.PutVolumeObject(ctx, g, number, stored); err != nil {
			return err
		}
		return s.rest(workOfCopying(stored))
	}
}

func workOfCopying(stored []byte) time.Duration {
	return copyEachMiB * time.Duration(len(stored)) >> 20
}
