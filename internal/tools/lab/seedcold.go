package lab

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

// maxSeededPeriods lengthens the periods of a history that would otherwise have more.
const maxSeededPeriods = 64

// coldPast is the part of a history that goes straight to the places, in the cells that have the same ones.
type coldPast struct {
	// ends has the time at which each period ends.
	ends   []int64
	places *cold.Places
	keys   *keyring.Ring
	label  string
	// workers is shared by all cells.
	workers *semaphore.Weighted
}

// planColdPasts gives each copy its past, if it has one.
func planColdPasts(ctx context.Context, cluster *config.Cluster, history History, copies []seedCopy) error {
	pasts, workers := map[*config.History]*coldPast{}, semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))
	for i, c := range copies {
		setting := cluster.HistoryOf(c.cell)
		if _, planned := pasts[setting]; !planned && setting != nil {
			past, err := newColdPast(ctx, cluster, setting, history, workers)
			if err != nil {
				return err
			}
			pasts[setting] = past
		}
		copies[i].past = pasts[setting]
	}
	return nil
}

// newColdPast returns nil if nothing is old enough.
func newColdPast(ctx context.Context, cluster *config.Cluster, setting *config.History, history History, workers *semaphore.Weighted) (*coldPast, error) {
	from, until := history.Dates()
	p := &coldPast{label: fmt.Sprint(cluster.ID, history, setting.Local), workers: workers}
	local := setting.Local.Microseconds()
	for end := until - local; end > from; end -= max(local, (until-from)/maxSeededPeriods) {
		p.ends = append(p.ends, end)
	}
	if p.ends == nil {
		return nil, nil
	}
	slices.Reverse(p.ends)
	var places []cold.Place
	for _, url := range setting.At {
		place, err := archive.NewPlace(url)
		if err == nil {
			err = place.Begin(ctx)
		}
		if err != nil {
			return nil, err
		}
		places = append(places, place)
	}
	keys, err := cluster.ArchiveKeys()
	p.places, p.keys = cold.NewPlaces(nil, places[0], places[1:]...), keys
	return p, err
}

// of returns a cell's past. Its secret is not random, since its stores may be seeded apart.
func (p *coldPast) of(id cell.ID, seeder records) *state.Past {
	label := fmt.Sprint(p.label, id)
	secret := sha256.Sum256([]byte(label))
	return &state.Past{
		Keying: period.NewKeying([16]byte(secret[:]), seeder.schema), Ends: p.ends, Places: p.places, Keys: p.keys,
		Past: cold.Past{Label: label, Volumes: len(p.ends), Workers: p.workers, Rows: func(volume int, visit func(key, value []byte, volume int) error) error {
			after := int64(math.MinInt64)
			if volume > 1 {
				after = p.ends[volume-2]
			}
			return seeder.of(id, after, p.ends[volume-1], cold.GroupRows, func(key, value []byte, unixMicro int64) error {
				earlier, _ := slices.BinarySearch(p.ends, unixMicro)
				return visit(key, value, earlier+1)
			})
		}},
	}
}
