package storage

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

func TestLogIsOverrunUntilItIsTrimmed(t *testing.T) {
	long.Test(t)
	e := open(t, Options{FS: vfs.NewMem()})
	c, _ := e.Copy(1)
	for !e.LogOverrun() {
		c.Trim(write(t, e, 1, 50_000).Position)
		if held := e.Stats().LogBytes; e.LogOverrun() != (held > uint64(e.opts.LogBytes)+minLogSlack) {
			t.Fatalf("with %d bytes, overrun is %v", held, e.LogOverrun())
		}
	}
	flush(t, e, 1)
	must(t, e.shorten())
	if e.LogOverrun() {
		t.Error("it is still overrun, with", e.Stats().LogBytes)
	}
	must(t, e.Close())
}

// steadyLoad is the result of writeSteadily.
type steadyLoad struct {
	mostHeld uint64
	// waited is the time spent in appends, and refused that for which a home would have taken no write.
	waited, refused time.Duration
}

const steadyLimit, steadyBytesPerSecond = 1 << 20, 1 << 20

// writeSteadily writes twice the log's slack, or thrice its limit, to so many cells in turn, and lets them trim it.
// Like a home, it adds nothing while the room says so. It runs in a bubble.
func writeSteadily(t *testing.T, e *Engine, cells int) (load steadyLoad) {
	const entryBytes = 32 << 10
	e.statesSynced.Store(true) // That sync would wait for a sleeping flush's mutex, which stops a bubble's clock.
	entries := []cell.Entry{{Epoch: 2, Changes: kv.Changes{}.Add([]byte("key"), make([]byte, entryBytes))}}
	for i := range int(max(2*minLogSlack, 3*e.opts.LogBytes) / entryBytes) {
		for ; e.Room().RefusesWrites(); load.refused += collectInterval {
			time.Sleep(collectInterval)
		}
		c, at, began := &e.copies[i%cells], cell.Position(i/cells+1), time.Now()
		c.Append(at, entries)
		load.waited += time.Since(began)
		must(t, e.log.Sync())
		must(t, c.Apply(entries, cell.Mark{Epoch: 2, Position: at}))
		c.Trim(at)
		load.mostHeld = max(load.mostHeld, e.Stats().LogBytes)
		time.Sleep(time.Second * entryBytes / steadyBytesPerSecond)
	}
	return load
}

func keepsToItsSlack(t *testing.T, flushTime, mostRefused time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		e, err := Open(dataDir, Options{LogBytes: steadyLimit, FS: beforeFlush(func() error { time.Sleep(flushTime); return nil })})
		must(t, err)
		defer e.Close()
		load := writeSteadily(t, e, 64)
		if load.waited > 0 || load.refused > mostRefused {
			t.Fatalf("appends waited for %v, and writes were refused for %v", load.waited, load.refused)
		}
		// The log still grows during the last flushes.
		if most := steadyLimit + minLogSlack + (flushTime+collectInterval).Seconds()*steadyBytesPerSecond; float64(load.mostHeld) > most {
			t.Errorf("the log reached %d KiB, and may have %.0f", load.mostHeld>>10, most/1024)
		}
	})
}

func TestTheLogKeepsToItsSlackThoughFlushesAreSlow(t *testing.T) { keepsToItsSlack(t, time.Second, 0) }

func TestTheLogKeepsToItsSlackThoughAllFlushersAreTooSlow(t *testing.T) {
	const flushTime, round = 6 * time.Second, 64 / 16
	keepsToItsSlack(t, flushTime, round*flushTime)
}

func TestARoundOfFlushesThatOutlastsTheSlackRefusesNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, flushTime = 2 * minLogSlack, 5 * time.Second
		e, err := Open(dataDir, Options{LogBytes: limit, FS: beforeFlush(func() error { time.Sleep(flushTime); return nil })})
		must(t, err)
		defer e.Close()
		load := writeSteadily(t, e, 64)
		if load.waited+load.refused > 0 || load.mostHeld <= limit+minLogSlack || load.mostHeld > 2*limit {
			t.Errorf("appends waited for %v, writes were refused for %v, and the log reached %d KiB", load.waited, load.refused, load.mostHeld>>10)
		}
	})
}

func TestADiskThatStaysOutrunCountsAsExhaustedUntilItCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mended := make(chan struct{})
		e, err := Open(dataDir, Options{LogBytes: steadyLimit, FS: beforeFlush(func() error { <-mended; return nil })})
		must(t, err)
		defer e.Close()
		go func() {
			defer close(mended)
			for !e.Room().Outrun {
				time.Sleep(collectInterval)
			}
			if !e.Full() || e.Room().Exhausted() || e.Room().ForCopies() == 0 {
				t.Errorf("its cells would fail over at once, with %+v", e.Room())
			}
			time.Sleep(hopelessAfter + collectInterval)
			if !e.Room().Exhausted() || e.Room().ForCopies() > 0 {
				t.Errorf("its cells would stay, with %+v", e.Room())
			}
		}()
		if load := writeSteadily(t, e, 64); load.refused > hopelessAfter+2*time.Second || e.Full() {
			t.Errorf("writes were refused for %v, and it ends with %+v", load.refused, e.Room())
		}
	})
}

func TestFlushesThatHangHoldUpNoAppend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mended := make(chan struct{})
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasSuffix(op.Path, "incoming-0") && (strings.Contains(op.Path, "/000-") || strings.Contains(op.Path, "/001-")) {
				<-mended
			}
			return nil
		}))
		e, err := Open(dataDir, Options{LogBytes: steadyLimit, FS: disk})
		must(t, err)
		defer e.Close()
		defer close(mended)
		if load := writeSteadily(t, e, 4); load.waited+load.refused > 0 || !e.LogOverrun() {
			t.Errorf("appends waited for %v, and the log reached %d KiB", load.waited, load.mostHeld>>10)
		}
	})
}

// slowSyncs is a disk for a bubble, on which all goroutines get as far as they can before a sync returns.
func slowSyncs() vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	}))
}

func TestCellsThatCannotTrimShareTheSyncsOfTheirMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cells = 64
		e := open(t, Options{FS: slowSyncs()})
		defer e.Close()
		var stuck []*Copy
		for id := range cell.ID(cells) {
			write(t, e, id, 1)
			stuck = append(stuck, &e.copies[id])
		}
		write(t, e, cells, 100)
		old, before := e.log.Due(0, 0), e.Stats().Syncs
		must(t, e.moveAll(stuck))
		if syncs := e.Stats().Syncs - before; syncs > cells {
			t.Errorf("the log was not trimmed for %d syncs", syncs)
		}
		for _, c := range stuck {
			if entries, err := c.Entries(1, 1, 1<<20); len(entries) != 1 || c.index.pins(old) {
				t.Errorf("cell %d has %d entries, from segment %d: %v", c.id, len(entries), c.index.needs(0), err)
			}
		}
	})
}

func TestRecordsThatWaitForASlowDiskKeepWithinTheLogsSlack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := open(t, Options{FS: slowSyncs()})
		defer e.Close()
		entries := []cell.Entry{{Epoch: 2, Changes: make([]byte, 1<<20)}}
		for at := range cell.Position(minLogSlack >> 20) {
			e.copies[1].Append(at+1, entries)
			if s := e.Stats(); s.LogBytes-s.LogWrittenBytes > minLogSlack/2 {
				t.Fatalf("%d KiB wait for the disk, and no segment can be dropped before them", (s.LogBytes-s.LogWrittenBytes)>>10)
			}
		}
	})
}

func TestAFullMachineRunsOnlyAsManyFlushesAtOnceAsItsLogNeeds(t *testing.T) {
	for _, full := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var running, most int
			note := func(change int) {
				mu.Lock()
				defer mu.Unlock()
				running += change
				most = max(most, running)
			}
			disk := beforeFlush(func() error {
				note(1)
				defer note(-1)
				time.Sleep(time.Second)
				return nil
			})
			e, err := Open(dataDir, Options{LogBytes: 2 * minLogSlack, FS: disk, ShortOfCores: func() bool { return full }})
			must(t, err)
			defer e.Close()
			load := writeSteadily(t, e, 64)
			mu.Lock()
			defer mu.Unlock()
			if load.waited+load.refused > 0 || full != (most <= 6) {
				t.Errorf("full is %v: %d flushes ran at once, appends waited for %v, and writes were refused for %v", full, most, load.waited, load.refused)
			}
		})
	}
}
