package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate/internal/sys/threads"
)

// A database of version 1 has no checksums or digests. A start rewrites each as a new generation, and moves
// the live marker over in one step. So a kill at any point leaves each state in one version or the other.

var (
	errPlain       = errors.New("the state is of version 1")
	errInterrupted = errors.New("the migration was interrupted, and the next start goes on with it")
)

const (
	progressInterval = 5 * time.Second
	// A migration looks up from its work after each progressRows.
	progressRows = 1 << 14
	// A state needs up to this share more room with its checksums and its segments' hash tables: a half. The wallet's grows by 27%.
	growthShare = 2
)

// migration is one start's work on the states of version 1.
type migration struct {
	*Folder
	states, bytes         int64
	statesDone, bytesDone atomic.Int64
	rows                  atomic.Int64
	telling               rate.Sometimes
}

// migrate rewrites and opens states, one for each core, and no more at once than the disk has room for.
func (f *Folder) migrate(names []name) error {
	if len(names) == 0 {
		return nil
	}
	m := &migration{Folder: f, states: int64(len(names)), telling: rate.Sometimes{Interval: progressInterval}}
	sizes := make(map[name]int64)
	for _, n := range names {
		sizes[n] = f.bytesOnDisk(n)
		m.bytes += sizes[n]
	}
	slices.SortFunc(names, func(a, b name) int { return cmp.Compare(sizes[b], sizes[a]) })
	need := func(n name) int64 { return sizes[n] + sizes[n]/growthShare }
	room := int64(f.Room().Free) - m.bytes/growthShare
	if lack := need(names[0]) - room; lack > 0 {
		return fmt.Errorf("the migration to this version's format needs %d MiB more free space on the disk", lack>>20+1)
	}
	if err := f.Migrating(); err != nil {
		return err
	}
	began := time.Now()
	m.tell()
	space := semaphore.NewWeighted(room)
	all, ctx := errgroup.WithContext(f.ctx)
	all.SetLimit(threads.Most)
	for _, n := range names {
		all.Go(func() error {
			if err := space.Acquire(ctx, need(n)); err != nil {
				return err
			}
			defer space.Release(need(n))
			return m.migrateOne(n, sizes[n])
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	f.Log.Info("migrated the data folder", "copies", m.states, "rows", m.rows.Load(), "took", time.Since(began).Round(time.Millisecond).String())
	return nil
}

// bytesOnDisk returns the size of a database's files. What cannot be read here fails its migration.
func (f *Folder) bytesOnDisk(n name) (bytes int64) {
	files, _ := f.FS.List(f.path(n, ""))
	for _, file := range files {
		if info, err := f.FS.Stat(f.FS.PathJoin(f.path(n, ""), file)); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func (m *migration) tell() {
	m.telling.Do(func() {
		m.Log.Info("migrating the data folder; the store serves nothing until that is done", "percent", 100*m.bytesDone.Load()/max(m.bytes, 1),
			"copies_done", m.statesDone.Load(), "copies", m.states, "rows", m.rows.Load())
	})
}

func (m *migration) migrateOne(n name, size int64) error {
	var rows int64
	next, err := m.rewrite(n, nil, func(_, value []byte) ([]byte, error) {
		rows++
		if rows < progressRows {
			return value, nil
		}
		rows = 0
		return value, m.advance(progressRows)
	})
	if err == nil {
		n, err = next, m.reopen(next)
	}
	if err := m.keepIfUnopened(n, err); err != nil {
		return err
	}
	m.statesDone.Add(1)
	m.bytesDone.Add(size)
	return m.advance(rows)
}

// advance counts rows, and gives an error if the migration must stop.
func (m *migration) advance(rows int64) error {
	m.rows.Add(rows)
	m.tell()
	select {
	case <-m.Interrupt:
		return errInterrupted
	default:
		return nil
	}
}
