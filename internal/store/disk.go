package store

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// reopenInterval is the wait between starts on a disk that cannot be read.
	reopenInterval = time.Second
	// badSectorsAfter is how long a start waits for a read to work, on a disk that reads back what it writes.
	badSectorsAfter = 3 * time.Second
	// faultShownFor is how long status shows a fault of the disk. The alert uses the same.
	faultShownFor = time.Hour
)

// diskFaults has the Unix times at which the store last found damage, and last
// failed to read. Zero is never.
type diskFaults struct{ damaged, unreadable atomic.Int64 }

func (d *diskFaults) recent() bool {
	return time.Since(time.Unix(max(d.damaged.Load(), d.unreadable.Load()), 0)) < faultShownFor
}

// openEngine opens the data folder. It waits for a disk that fails its reads: the
// data is most likely whole, and other stores may be waiting for the same disks.
func (s *store) openEngine(ctx context.Context, opts storage.Options) (*storage.Engine, error) {
	opts.Slowdown = s.slowdown
	if fewCores() {
		opts.FS = files.Resting(vfs.Default, s.pacer.backgroundRest)
	}
	for began := time.Now(); ; opts.BadSectors = time.Since(began) >= badSectorsAfter {
		engine, err := storage.Open(s.node.Self.DataDir, opts)
		if !errors.Is(err, storage.ErrUnreadable) {
			return engine, err
		}
		s.faults.unreadable.Store(time.Now().Unix())
		s.node.Log.Error("cannot read the data folder, trying again; if this lasts, start the store on an empty one", "error", err)
		if !clock.Sleep(ctx, reopenInterval) {
			return nil, err
		}
	}
}

// noteDamage counts copies that were found damaged.
func (s *store) noteDamage(copies int) {
	if copies > 0 {
		s.metrics.discarded.Add(float64(copies))
		s.faults.damaged.Store(time.Now().Unix())
	}
}

// onMended tells of a fault of the disk that has cost no copy.
func (s *store) onMended(fault error) {
	s.node.Log.Error("a file is damaged on the disk, and is being replaced", "error", fault)
	if errors.Is(fault, storage.ErrUnreadable) {
		s.faults.unreadable.Store(time.Now().Unix())
	} else {
		s.faults.damaged.Store(time.Now().Unix())
	}
}

// checkFolder reads from the disk what a start needs besides the states, and has any fault mended.
func (s *store) checkFolder(rest func() error) error {
	return errors.Join(s.node.MendFiles(), s.mendLosses(), s.engine.Check(rest))
}

// Damaged implements replica.Host.
func (w *worker) Damaged(id cell.ID, cause error) {
	log := w.node.Log.With("cell", id, "cause", cause)
	switch {
	case errors.Is(cause, replica.ErrMachine):
		log.Error("standing down as home, with the copy kept")
	case errors.Is(cause, storage.ErrUnreadable):
		log.Error("copy cannot be read, and is kept out of use until it can be, or has been refilled")
		w.faults.unreadable.Store(time.Now().Unix())
	case errors.Is(cause, replica.ErrDiverged):
		log.Error("copy set aside, to be refilled from another")
		w.metrics.discarded.Inc()
	default:
		log.Error("copy set aside as damaged, to be refilled from another")
		w.noteDamage(1)
	}
}

// NewBoot implements replica.Host.
func (*worker) NewBoot(cell.ID) cell.BootID { return newBootID() }

func (s *store) onDamaged(id cell.ID, cause error) {
	s.workerOf(id).do(task{cell: id, forCell: true, run: func(now time.Duration, g *replica.Group) { g.Discard(now, id, cause) }})
}

// onFailed ends the process at once. After a failed write or sync, or with its
// files gone, nobody knows what the disk holds, so it is never tried again: the
// next process reads what is there, under a new boot id.
func (s *store) onFailed(err error) {
	s.node.Log.Error("the disk failed, stopping", "error", err)
	s.node.FlushLog()
	os.Exit(1)
}
