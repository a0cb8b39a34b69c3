package state

import (
	"context"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
)

// HoldVolume is cold.Config.HoldVolume, for one that a copy names, and the places that the caller gives.
func (f *Folder) HoldVolume(ctx context.Context, id cell.ID, v *cold.Volume, places *cold.Places, inBackup func() string, rest func() error) ([]cold.Held, error) {
	s := f.Current(id)
	c, _ := s.reachingPlaces(s.appliedPeriods()) // A read that lacks its key says so.
	c.Places = places
	return c.HoldVolume(ctx, v, inBackup, rest)
}
