package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/kv"
)

// A snapshot's own parts have only the hot state. The rest is in segments, which are uploaded once and
// shared by all the snapshots that list them.

const (
	listName = "segments"
	// damagedName, in a segment's folder, keeps new snapshots from using it.
	damagedName = "damaged"
	// The cells' segments lie in so many folders, which are listed at once.
	segmentGroups = 8
	// A segment's folder is named by the Seq of the snapshot that it was uploaded for, its segment.Name and a random word.
	folderPattern = "%016x-%d-%d-%016x-%s"
	// Its last part is named by its number and Bytes. So a listing tells all about it, and whether it is whole.
	lastPartPattern = "%06d-last-%d"
)

// Segment is the rows of a segment.Name in the archive.
type Segment struct {
	segment.Name
	// Folder has its Parts, which hold Bytes bytes before compression.
	Folder       string
	Parts, Bytes uint64
}

func (g *Segment) partName(part uint64) string {
	if part+1 == g.Parts {
		return g.Folder + "/" + fmt.Sprintf(lastPartPattern, part, g.Bytes)
	}
	return partName(g.Folder, part)
}

func (g *Segment) partNames() (names []string) {
	for part := range g.Parts {
		names = append(names, g.partName(part))
	}
	return names
}

// SegmentList is a snapshot's segments, oldest first. A row of one may replace or delete a row of an older one.
type SegmentList struct {
	// Tables has the first bytes of their keys.
	Tables   []byte
	Segments []Segment
	// Keying is the value of the cell's period.Keying. If it has one, all the segments are volumes, and those of its cold history come first.
	Keying []byte
}

func (l *SegmentList) code(c *codec.Coder) {
	codec.Bytes(c, &l.Tables)
	codec.Slice(c, &l.Segments, math.MaxInt32, func(c *codec.Coder, g *Segment) {
		segment.CodeName(c, &g.Name)
		codec.String(c, &g.Folder)
		codec.Uint(c, &g.Parts)
		codec.Uint(c, &g.Bytes)
	})
	codec.Bytes(c, &l.Keying)
}

func listOf(snapshot string) string { return snapshot + "/" + listName }

func (a *Archive) segmentGroup(group int) string { return fmt.Sprintf("%s/segments/%d/", a.ID, group) }

func (a *Archive) segments(id cell.ID) string {
	return fmt.Sprintf("%s%03d/", a.segmentGroup(int(id)%segmentGroups), id)
}

func (a *Archive) segmentsFrom(id cell.ID, seq uint64) string {
	return fmt.Sprintf("%s%016x", a.segments(id), seq)
}

// cellInName takes an object of a segment or a snapshot. It fails for a stray file.
func cellInName(name string) (cell.ID, bool) {
	id, err := strconv.ParseUint(path.Base(path.Dir(path.Dir(name))), 10, 64)
	return cell.ID(id), err == nil && id < cell.Count
}

// scanSegments visits the objects of all cells' segments, one at a time.
func (a *Archive) scanSegments(ctx context.Context, visit func(name string) bool) error {
	var visiting sync.Mutex
	all, ctx := errgroup.WithContext(ctx)
	for group := range segmentGroups {
		all.Go(func() error {
			return a.scan(ctx, a.segmentGroup(group), "", func(name string) bool {
				visiting.Lock()
				defer visiting.Unlock()
				return visit(name)
			})
		})
	}
	return all.Wait()
}

// NewSegment begins one, for the snapshot with a Seq.
func (a *Archive) NewSegment(id cell.ID, seq uint64, n segment.Name) *Segment {
	return a.newSegment(id, seq, n, "")
}

func (a *Archive) newSegment(id cell.ID, seq uint64, n segment.Name, kind string) *Segment {
	return &Segment{Name: n, Folder: a.segments(id) + fmt.Sprintf(folderPattern, seq, n.From, n.To, n.Digest, kind+randomName())}
}

// PutSegmentPart stores a segment's next keys, which come in order. Once it has its last part, any snapshot may use it.
func (a *Archive) PutSegmentPart(ctx context.Context, g *Segment, keys kv.Changes, last bool) error {
	name := partName(g.Folder, g.Parts)
	g.Parts, g.Bytes = g.Parts+1, g.Bytes+uint64(len(keys))
	if last {
		name = g.partName(g.Parts - 1)
	}
	return a.putPrivate(ctx, name, keys)
}

// PutSegmentList gives a snapshot its segments.
func (a *Archive) PutSegmentList(ctx context.Context, s *msg.Snapshot, l *SegmentList) error {
	s.Segments = uint64(len(l.Segments))
	for _, g := range l.Segments {
		if g.Label() == "" { // A restore need not load a volume.
			s.Bytes += g.Bytes
		}
	}
	if s.Segments == 0 {
		return nil
	}
	return a.putPrivate(ctx, listOf(s.Name), encode(l.code))
}

// SegmentList returns that of a snapshot.
func (a *Archive) SegmentList(ctx context.Context, s *msg.Snapshot) (*SegmentList, error) {
	l := new(SegmentList)
	if s.Segments == 0 {
		return l, nil
	}
	return l, a.getCoded(ctx, listOf(s.Name), l.code)
}

// segmentLists has those of some snapshots, by name.
type segmentLists map[string]*SegmentList

// getSegmentLists returns those of a cut, and reads the ones that are not known. One that is lost is left out.
func (a *Archive) getSegmentLists(ctx context.Context, m *Manifest, known segmentLists) (segmentLists, error) {
	read := make([]*SegmentList, len(m.Heads))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(checksAtOnce)
	for id := range read {
		s := m.Snapshot(cell.ID(id))
		read[id] = known[s.Name]
		if read[id] != nil || s.Segments == 0 {
			continue
		}
		all.Go(func() error {
			l, err := a.SegmentList(ctx, s)
			if Unusable(err) {
				return nil
			}
			read[id] = l
			return err
		})
	}
	err := all.Wait()
	lists := segmentLists{}
	for id, l := range read {
		if l != nil {
			lists[m.Snapshot(cell.ID(id)).Name] = l
		}
	}
	return lists, err
}

// Reusable returns the whole segments that a head's next snapshot may list: those of its last snapshot, and
// those that have been uploaded since, by any store. No expiry removes these meanwhile. Each
// is in the snapshot of a kept cut, or has a Seq from that one's on. That is not so for a snapshot
// that was abandoned, which is why the last one is not found by a listing.
func (a *Archive) Reusable(ctx context.Context, h *msg.Head) (listed, since []Segment, err error) {
	whole, err := a.wholeSegments(ctx, h.Cell)
	if err != nil || len(whole) == 0 {
		return nil, nil, err
	}
	snapshots := h.Snapshots
	if len(snapshots) == 0 { // The cell holds back every cut, so the newest stays.
		_, newest, err := a.End(ctx)
		if err != nil || newest == nil {
			return nil, whole, err
		}
		snapshots = newest.Heads[h.Cell].Snapshots
	}
	last := &snapshots[len(snapshots)-1]
	l, err := a.SegmentList(ctx, last)
	if err != nil && !Unusable(err) {
		return nil, nil, err
	}
	inLast := map[Segment]bool{}
	for _, g := range l.Segments {
		inLast[g] = true
	}
	for _, g := range whole {
		if inLast[g] {
			listed = append(listed, g)
		} else if g.Folder >= a.segmentsFrom(h.Cell, last.Seq) {
			since = append(since, g)
		}
	}
	return listed, since, nil
}

// NewestSegments returns those of a cell's last snapshot in the newest cut, or nil if the archive has never had a cut.
func (a *Archive) NewestSegments(ctx context.Context, id cell.ID) (*SegmentList, error) {
	end, newest, err := a.End(ctx)
	if err != nil || end == 0 {
		return nil, err
	} else if newest == nil {
		return new(SegmentList), nil
	}
	snapshots := newest.Heads[id].Snapshots
	return a.SegmentList(ctx, &snapshots[len(snapshots)-1])
}

// wholeSegments lists those of a cell that have all their parts, and are not known to be damaged.
func (a *Archive) wholeSegments(ctx context.Context, id cell.ID) (whole []Segment, err error) {
	names, err := a.sorted(ctx, listing{folder: a.segments(id)})
	lacks := func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return !found
	}
	for _, name := range names {
		if g, ok := parseLastPart(name); ok && lacks(g.Folder+"/"+damagedName) && !slices.ContainsFunc(g.partNames(), lacks) {
			whole = append(whole, g)
		}
	}
	return whole, err
}

func parseLastPart(name string) (g Segment, ok bool) {
	var seq uint64
	var word string
	g.Folder = path.Dir(name)
	_, errPart := fmt.Sscanf(path.Base(name), lastPartPattern, &g.Parts, &g.Bytes)
	_, errFolder := fmt.Sscanf(path.Base(g.Folder), folderPattern, &seq, &g.From, &g.To, &g.Digest, &word)
	g.Parts++
	return g, errPart == nil && errFolder == nil
}

// noteIfDamaged takes the result of reading an object. A listing would not show a home that a segment is damaged.
func (a *Archive) noteIfDamaged(ctx context.Context, name string, read error) error {
	if !errors.Is(read, ErrDamaged) || !strings.HasPrefix(name, a.ID+"/segments/") {
		return read
	}
	if err := a.put(ctx, path.Dir(name)+"/"+damagedName, nil); err != nil {
		return fmt.Errorf("%w, and that could not be noted: %v", read, err) //nolint:errorlint // The damage is what counts.
	}
	return read
}
