package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/kv"
)

// History is a made-up past for an application.
type History interface {
	// Records returns a function that gives put the records of one of the cells in key order: those dated after one time and through
	// another, in Unix microseconds. Hot ones are dated math.MaxInt64. Where a run of a numbered table has any, it goes on
	// with so many earlier ones. That function is called concurrently.
	Records(cell.Regions, []cell.ID) (recordsFunc, error)
	// Dates bounds the records' times. It gives zeros if none is to go cold.
	Dates() (from, until int64)
	// Schema is the application's.
	Schema() kv.Schema
}

type recordsFunc = func(id cell.ID, after, through int64, earlier int, put func(key, value []byte, unixMicro int64) error) error

// records is a History that is ready to be written.
type records struct {
	of     recordsFunc
	schema kv.Schema
}

func recordsOf(history History, regions cell.Regions, copies []seedCopy) (records, error) {
	var cells []cell.ID
	for _, c := range copies {
		cells = append(cells, c.cell)
	}
	r, err := history.Records(regions, cells)
	if err != nil {
		return records{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return records{r, history.Schema()}, nil
}

// Seed gives the stores of a lab that has never run a history, by writing their
// disks directly. It creates the lab if need be. Progress, which may be nil, is
// told of each copy that is done, by one goroutine at a time.
func Seed(ctx context.Context, dir string, options Options, history History, progress func(done, total int64)) error {
	if _, err := recordsOf(history, nil, nil); err != nil { // A wrong history makes no lab.
		return err
	}
	l, err := reserve(dir, options)
	if err != nil {
		return err
	}
	return l.locked(func() error {
		if _, err := os.Stat(l.specPath()); err == nil {
			return fmt.Errorf("%w: the lab in %s has run, and only a new one can be seeded", ErrInvalid, l.dir)
		}
		ports := claims{}
		defer ports.release()
		if err := l.prepare(options, ports); err != nil {
			return err
		}
		cluster, err := l.Config()
		if err != nil {
			return err
		}
		return SeedStores(ctx, cluster, cluster.Stores(), history, progress)
	})
}

// SeedStores writes the copies that the controller will first place on some of a
// cluster's stores, whose data folders must be empty. Before the cluster first
// runs, every one of its stores must be given the same history: copies are
// matched by their place in the log, not by their content.
func SeedStores(ctx context.Context, cluster *config.Cluster, stores []config.Node, history History, progress func(done, total int64)) (err error) {
	if _, err := recordsOf(history, nil, nil); err != nil { // A wrong history claims no folder.
		return err
	}
	var claimed []seedbed
	defer func() {
		for _, bed := range claimed {
			err = errors.Join(err, bed.finish(err == nil))
		}
	}()
	folders := map[cell.NodeID]string{}
	for _, store := range stores {
		bed, err := claimSeedbed(cluster.ID, store)
		if err != nil {
			return err
		}
		claimed, folders[store.ID] = append(claimed, bed), bed.staging()
	}
	copies := placedCopies(cluster.Topology(), folders)
	seeder, err := recordsOf(history, cluster.Topology().Regions, copies)
	if err != nil {
		return err
	}
	if err := planColdPasts(ctx, cluster, history, copies); err != nil {
		return err
	}
	return seedCopies(ctx, copies, seeder, progress)
}

// seedbed is a store's data folder, claimed for seeding. The copies are written
// in a folder of their own and moved out at the end, so that a failed or killed
// run leaves no store with part of a history.
type seedbed struct {
	dir   string
	claim io.Closer
}

func (b seedbed) staging() string { return filepath.Join(b.dir, ".seeding") }

func claimSeedbed(cluster string, store config.Node) (seedbed, error) {
	claim, err := node.Claim(store.DataDir, cluster, store)
	if err != nil {
		return seedbed{}, err
	}
	bed := seedbed{store.DataDir, claim}
	files, err := os.ReadDir(bed.dir)
	if slices.ContainsFunc(files, func(f os.DirEntry) bool {
		return f.Name() != node.StampFile && f.Name() != "lost+found" && !strings.HasPrefix(f.Name(), ".")
	}) {
		err = fmt.Errorf("%w: %s has data in %s, and only an empty store can be seeded", ErrInvalid, store.Name, bed.dir)
	}
	if err == nil {
		err = errors.Join(os.RemoveAll(bed.staging()), os.Mkdir(bed.staging(), folderMode))
	}
	if err != nil {
		return seedbed{}, errors.Join(err, claim.Close())
	}
	return bed, nil
}

// finish keeps or discards what was written, and releases the folder.
func (b seedbed) finish(keep bool) (err error) {
	if keep {
		var files []os.DirEntry
		files, err = os.ReadDir(b.staging())
		for _, f := range files {
			err = errors.Join(err, os.Rename(filepath.Join(b.staging(), f.Name()), filepath.Join(b.dir, f.Name())))
		}
	}
	return errors.Join(err, os.RemoveAll(b.staging()), atomicfile.SyncDir(b.dir), b.claim.Close())
}

// seedCopy is the copies of one cell. The first is written, and the others are made from its files.
type seedCopy struct {
	cell cell.ID
	dirs []string
	// past is nil if all of the history stays on the stores.
	past *coldPast
}

func placedCopies(topology *cell.Topology, folders map[cell.NodeID]string) (copies []seedCopy) {
	for id, p := range failover.Place(topology) {
		c := seedCopy{cell: cell.ID(id)}
		for _, store := range []cell.NodeID{p.Home, p.Standby, p.Spare} {
			if dir, ok := folders[store]; ok {
				c.dirs = append(c.dirs, dir)
			}
		}
		if c.dirs != nil {
			copies = append(copies, c)
		}
	}
	return copies
}

func seedCopies(ctx context.Context, copies []seedCopy, seeder records, progress func(done, total int64)) error {
	var (
		mu          sync.Mutex
		done, total int64
	)
	for _, c := range copies {
		total += int64(len(c.dirs))
	}
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for _, c := range copies {
		writers.Go(func() error {
			if err := c.write(ctx, seeder); err != nil || progress == nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			done += int64(len(c.dirs))
			progress(done, total)
			return nil
		})
	}
	return writers.Wait()
}

func (c seedCopy) write(ctx context.Context, seeder records) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var past *state.Past
	after := int64(math.MinInt64)
	if c.past == nil {
		seeder = seeder.withEvents(c.cell, nil)
	} else {
		seeder = seeder.withEvents(c.cell, c.past.ends)
		past = c.past.of(c.cell, seeder)
		after = slices.Max(past.Ends)
	}
	err := storage.Seed(ctx, c.dirs[0], c.cell, seeder.schema, past, func(put func(key, value []byte) error) error {
		return seeder.of(c.cell, after, math.MaxInt64, 0, func(key, value []byte, _ int64) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return put(key, value)
		})
	})
	for _, dir := range c.dirs[1:] {
		if err == nil {
			err = storage.CopySeed(c.dirs[0], dir, c.cell)
		}
	}
	return err
}
