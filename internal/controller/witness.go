package controller

import (
	"context"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// After a founding each member reads the backup's newest cut, which failover/rules holds the stores to.

const (
	// witnessEvery paces the look for a founding, and witnessRetry the readings that fail.
	witnessEvery, witnessRetry = 250 * time.Millisecond, time.Second
	// witnessTimeout ends a reading that hangs. The few calls after its first also get the time of witnessCalls such as that.
	witnessTimeout, witnessCalls = 20 * time.Second, 10
)

func (c *controller) witnessFoundings(ctx context.Context) {
	for pause := witnessEvery; clock.Sleep(ctx, pause); {
		var setting failover.Backup
		var history uint64
		due, _ := inLoop(ctx, c, func(time.Duration) (due bool) { // It fails only as the member stops.
			setting, history, due = c.member.ArchiveToRead()
			return due
		})
		pause = witnessEvery
		if !due {
			continue
		}
		reading := failover.Reading{Archive: setting.Archive, URL: setting.URL}
		if err := readNewestCut(ctx, setting, &reading); err != nil {
			reading.Fault, pause = err.Error(), witnessRetry
		}
		_, _ = inLoop(ctx, c, func(time.Duration) any { c.member.HearArchive(history, reading); return nil })
	}
}

// readNewestCut fills in a reading's marks.
func readNewestCut(ctx context.Context, setting failover.Backup, reading *failover.Reading) error {
	var a *archive.Archive
	return atPaceOfFirst(ctx, func(ctx context.Context) (err error) {
		a, err = archive.OpenOwn(ctx, setting.URL, setting.Archive)
		return err
	}, func(ctx context.Context) error { return readMarks(ctx, a, reading) })
}

// atPaceOfFirst runs one call and then the rest, with deadlines that end a hang and spare a storage that is only slow.
func atPaceOfFirst(ctx context.Context, first, rest func(context.Context) error) error {
	within := func(limit time.Duration, step func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return step(ctx)
	}
	began := time.Now()
	if err := within(witnessTimeout, first); err != nil {
		return err
	}
	return within(witnessTimeout+witnessCalls*time.Since(began), rest)
}

func readMarks(ctx context.Context, a *archive.Archive, reading *failover.Reading) error {
	cut, manifest, err := a.End(ctx)
	switch {
	case err != nil:
		return err
	case manifest != nil:
		for id, head := range manifest.Heads {
			reading.Marks[id] = head.Last
		}
	case cut != 0:
		return fmt.Errorf("cut %d and those just before it are lost or damaged", cut)
	}
	return nil
}
