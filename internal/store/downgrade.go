package store

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// watchForNewRows closes the data folder to earlier releases within a second of its first row in a table
// of kv.Schema.NoDowngrade. It looks once more when end is called.
func (s *store) watchForNewRows() (end func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		for last := false; !s.maybeBarDowngrade() && !last; {
			last = !clock.Sleep(ctx, time.Second)
		}
	})
	return func() {
		cancel()
		wg.Wait()
	}
}

func (s *store) maybeBarDowngrade() (barred bool) {
	for id := range cell.Count {
		if s.engine.States().Current(cell.ID(id)).HasRowsIn(s.app.Schema.NoDowngrade) {
			err := s.node.BarDowngrade()
			if err != nil {
				s.node.Log.Warn("cannot close the data folder to earlier releases, and will keep trying", "error", err)
			}
			return err == nil
		}
	}
	return false
}
