package backup

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// A volume that no place has must not keep a cluster from being backed up, so the snapshot gets a stub with only its keys.
// The status tells of that, and the cell's home looks for the volume until it can take a snapshot that has it.

// Between two looks a home rests for stubsRest times as long as the last took, within these bounds.
const stubsRest, minRetryStubs, maxRetryStubs = 20, 5 * time.Second, 10 * time.Minute

// labelOfStub is never looked for among the segments that a snapshot may reuse. So each tries the volume again, which may have been put back.
func labelOfStub(v *cold.Volume) string { return labelOfCopy(v) + "00" }

// mayLack returns a volume's loss, unless no cut has its rows either. A cut that does must not be followed by one that lets them expire.
func (s *sealedRows) mayLack(ctx context.Context, v *cold.Volume, loss error) error {
	l, err := s.archive.NewestSegments(ctx, s.head.Cell)
	if err != nil || l == nil || slices.ContainsFunc(l.Segments, func(g archive.Segment) bool { return g.Label() == labelOfStub(v) }) {
		return err
	}
	return loss
}

func (s *sealedRows) uploadStub(ctx context.Context, h *cold.History, at int, stubbed []bool) (archive.Segment, error) {
	g, err := s.archive.NewVolume(s.head.Cell, s.head.Seq, segment.Name{}, labelOfStub(h.Volumes()[at]))
	if err != nil {
		return archive.Segment{}, err
	}
	stub, err := h.BuildStub(ctx, s.putInto(ctx, g), at, stubbed, func() error { return s.rest(indexStep) })
	if err == nil {
		err = s.archive.FinishVolume(ctx, g, stub)
	}
	return *g, err
}

// stubbedIn returns the view's volumes for which a snapshot has only stubs.
func stubbedIn(l *archive.SegmentList, view View) []*cold.Volume {
	if view.Cold() == nil {
		return nil
	}
	listed := map[string]bool{}
	for _, g := range l.Segments {
		listed[g.Label()] = true
	}
	return slices.DeleteFunc(slices.Clone(view.Cold().Volumes()), func(v *cold.Volume) bool { return !listed[labelOfStub(v)] })
}

// stubsDue reports whether it is time for findsStubbed.
func (c *uploaded) stubsDue() bool {
	s := c.head.Snapshots
	return len(s) > 0 && s[len(s)-1].Stubs > 0 && !time.Now().Before(c.retryStubsAt)
}

// findsStubbed reports whether a volume that the cell's last snapshot lacks can now be read. It writes nothing.
func (u *Uploader) findsStubbed(ctx context.Context, j *job, a *archive.Archive, c *uploaded, view View, rest func(time.Duration) error) bool {
	defer func(began time.Time) {
		u.mu.Lock()
		defer u.mu.Unlock()
		j.cells[c.head.Cell].retryStubsAt = time.Now().Add(min(max(minRetryStubs, stubsRest*time.Since(began)), maxRetryStubs))
	}(time.Now())
	l, err := a.SegmentList(ctx, &c.head.Snapshots[len(c.head.Snapshots)-1])
	return err == nil && slices.ContainsFunc(stubbedIn(l, view), func(v *cold.Volume) bool {
		return view.Cold().CopyVolume(ctx, v, func(_ int, stored []byte) error { return rest(workOfCopying(stored)) }) == nil
	})
}
