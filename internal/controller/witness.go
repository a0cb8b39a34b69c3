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
	// witnessTimeout ends a reading that hangs. It takes four calls.
	witnessTimeout = 20 * time.Second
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
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	a, err := archive.OpenOwn(ctx, setting.URL, setting.Archive)
	if err != nil {
		return err
	}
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
