package history

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
)

// What a store finds of a place is written in that place, so that it outlasts a restart and a move. These small objects lie in the cell's folder:
//
//	.filled-ID        a mark: the place has given back that volume, and those before it
//	.filled-ID-alone  a lone mark: it has given back that volume
//	.lacks            the volumes that it has since been found to lack, whatever their marks say
//	.audited-TIME     how far the routine audits have come, in the interval that begins then
//
// Each name ends in a hash of the place's URL. See place.own.

// maxNoteBytes bounds what is read of such an object. It is enough for 25,000 volumes.
const maxNoteBytes = 1 << 20

// markOf returns the name of the mark of the last of some volumes, which are a cell's first.
// It depends on the restore that the cell has come from, if any, since the same place may have served the cluster before.
func markOf(volumes []*cold.Volume) string {
	name := strings.Replace(volumes[len(volumes)-1].Folder(), "/", "/.filled-", 1)
	for _, v := range slices.Backward(volumes) {
		if v.Origin != "" {
			return fmt.Sprintf("%s-%016x", name, xxhash.Sum64String(v.Origin))
		}
	}
	return name
}

func loneMarkOf(v *cold.Volume) string { return markOf([]*cold.Volume{v}) + "-alone" }

func (p *place) hasMark(ctx context.Context, mark string) (bool, error) {
	name := p.own(mark)
	_, found, err := p.look(ctx, read{name, 0, 1})
	if found {
		p.witness.CompareAndSwap(nil, &name)
	}
	return found, err
}

// hasEitherMark looks for those of the last of some volumes.
func (p *place) hasEitherMark(ctx context.Context, volumes []*cold.Volume) (bool, error) {
	if found, err := p.hasMark(ctx, loneMarkOf(volumes[len(volumes)-1])); found || err != nil {
		return found, err
	}
	return p.hasMark(ctx, markOf(volumes))
}

func (p *place) putMark(ctx context.Context, mark string) error {
	name := p.own(mark)
	err := p.write(ctx, name, nil)
	if err == nil {
		p.witness.CompareAndSwap(nil, &name)
	}
	return err
}

// haveMarks is cold.Places.Hold, for an inherited volume. The name of its mark does not depend on earlier ones.
func (s *placeSet) haveMarks(ctx context.Context, v *cold.Volume) bool {
	return !slices.ContainsFunc(s.all, func(p *place) bool {
		found, _ := p.hasEitherMark(ctx, []*cold.Volume{v}) // The probes report a place's error.
		return !found
	})
}

func (p *place) lacksName(id cell.ID) string { return p.own(fmt.Sprintf("%03d/.lacks", id)) }

// readLacks returns the folders of the volumes that the place is noted to lack.
func (p *place) readLacks(ctx context.Context, id cell.ID) ([]string, error) {
	data, _, err := p.look(ctx, read{p.lacksName(id), 0, maxNoteBytes})
	return strings.Fields(string(data)), err
}

// noteLack adds a volume to those, or takes it out [note-loss]. Another store's note may overwrite this one.
// That puts itself right, since each audit of a volume that fails notes it again, and one that is noted is audited.
func (p *place) noteLack(ctx context.Context, id cell.ID, folder string, lacks bool) error {
	p.noting.Lock()
	defer p.noting.Unlock()
	folders, err := p.readLacks(ctx, id)
	if err != nil || slices.Contains(folders, folder) == lacks {
		return err
	} else if lacks {
		folders = append(folders, folder)
	} else {
		folders = slices.DeleteFunc(folders, func(other string) bool { return other == folder })
	}
	return p.write(ctx, p.lacksName(id), []byte(strings.Join(folders, "\n")))
}

// auditedName changes with each interval, since a bucket may keep only so many versions of one name.
func (p *place) auditedName(id cell.ID, at time.Time, every time.Duration) string {
	return p.own(fmt.Sprintf("%03d/.audited-%d", id, at.Truncate(every).Unix()))
}

// readAudited returns the time through which each of a cell's volumes has had its turn. With no note, all are due.
func (s *placeSet) readAudited(ctx context.Context, id cell.ID, now time.Time, every time.Duration) time.Time {
	for _, at := range []time.Time{now, now.Add(-every)} {
		for _, p := range s.all {
			var through time.Time
			if p.WhyDown() != nil {
				continue
			} else if data, found, _ := p.look(ctx, read{p.auditedName(id, at, every), 0, maxNoteBytes}); found && through.UnmarshalText(data) == nil && !through.After(now) {
				return through
			}
		}
	}
	return now.Add(-every)
}

// noteAudited may fail, which only has the next home audit more.
func (s *placeSet) noteAudited(ctx context.Context, id cell.ID, through time.Time, every time.Duration) {
	for _, p := range s.all {
		_ = p.write(ctx, p.auditedName(id, through, every), []byte(through.UTC().Format(time.RFC3339Nano)))
	}
}
