package replica_test

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/backfill"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

const sharingCells = 12

// sharedSpare is several cells that serve on a and b, and all have c as their spare. Real backfill services
// carry their parcels, on a fake clock that keeps step with the rig's.
type sharedSpare struct {
	*script
	// perByte is the time that a byte takes on the link to c.
	perByte           time.Duration
	emptyAt, longWait time.Duration
	reports           [len(storeNames)][sharingCells]msg.Report
	// movedAt is when each spare last got further, and longStall the longest that one which was behind did not.
	movedAt   [sharingCells]time.Duration
	longStall time.Duration
	// sent counts the bytes to c, and lose may drop any that a service sends. busy is a store whose callers wait.
	sent     int
	lose     func(msg.Message) bool
	busy     *store
	services map[*store]*backfill.Service
	// outgoing has what the services have sent in this millisecond, and bulk what is on its way between them.
	outgoing chan flight
	bulk     []flight
}

type sharingStore struct {
	*store
	cells *sharedSpare
}

func (s sharingStore) UnixMicro(time.Duration) (int64, bool) { return s.now.Microseconds(), false }

func (s sharingStore) Report(r msg.Report) {
	c := s.cells
	last := &c.reports[s.self.Store-cell.FirstStore][r.Cell]
	if s.name == "c" && r.Applied != last.Applied {
		c.longStall, c.movedAt[r.Cell] = max(c.longStall, s.now-c.movedAt[r.Cell]), s.now
	}
	*last = r
	s.store.Report(r)
}

func (s sharingStore) Send(to msg.Addr, m msg.Message) {
	if _, ok := m.(*msg.Reply); !ok {
		s.flying = s.cells.launch(s.flying, flight{from: s.store, to: s.stores[to.Node-cell.FirstStore], m: m})
	}
}

func (s sharingStore) SendParcel(p replica.Parcel) { s.cells.services[s.store].SendParcel(p) }

func (s sharingStore) CarriesParcel(id cell.ID, urgent bool) bool {
	return s.cells.services[s.store].CarriesParcel(id, urgent)
}

func (c *sharedSpare) launch(flying []flight, f flight) []flight {
	f.at = c.now + oneWay
	if f.to.name == "c" {
		bytes := len(msg.Encode(nil, f.m))
		c.emptyAt = max(c.emptyAt, c.now) + c.perByte*time.Duration(bytes)
		c.sent, c.longWait, f.at = c.sent+bytes, max(c.longWait, c.emptyAt-c.now), c.emptyAt+oneWay
	}
	flying = append(flying, f)
	slices.SortStableFunc(flying, func(a, b flight) int { return cmp.Compare(a.at, b.at) })
	return flying
}

// run is the rig's, with the services.
func (c *sharedSpare) run(d time.Duration) {
	for range d / time.Millisecond {
		c.script.run(time.Millisecond)
		if c.busy != nil {
			c.services[c.busy].NoteBusy()
		}
		time.Sleep(time.Millisecond)
		synctest.Wait()
		for len(c.outgoing) > 0 {
			if f := <-c.outgoing; c.lose == nil || !c.lose(f.m) {
				c.bulk = c.launch(c.bulk, f)
			}
		}
		for ; len(c.bulk) > 0 && c.bulk[0].at <= c.now; c.bulk = c.bulk[1:] {
			f := c.bulk[0]
			if m := c.services[f.to].Handle(msg.To(f.from.self.Store), f.m); m != nil {
				f.to.group.Step(c.now, msg.To(f.from.self.Store), m)
			}
		}
	}
}

func (c *sharedSpare) startService(t *testing.T, s *store) {
	engine, err := storage.Open("/data", storage.Options{FS: vfs.NewMem(), MemoryBytes: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	send := func(to msg.Addr, m msg.Message) {
		c.outgoing <- flight{from: s, to: c.stores[to.Node-cell.FirstStore], m: m}
	}
	c.services[s] = backfill.New(engine, send, nil, slog.New(slog.DiscardHandler))
	t.Cleanup(func() {
		c.services[s].Close()
		if err := engine.Close(); err != nil {
			t.Error(err)
		}
	})
}

// newSharedSpare returns cells whose spare has just come back, having missed so many entries of each.
func newSharedSpare(t *testing.T, entries, entryBytes int) *sharedSpare {
	c := &sharedSpare{script: &script{rig: newRig()}, services: map[*store]*backfill.Service{}, outgoing: make(chan flight, 1<<12)}
	c.startService(t, c.named("a"))
	c.startService(t, c.named("c"))
	for _, st := range c.stores {
		st.disk = &memdisk.Disk{}
		var stored []replica.Stored
		for id := range cell.ID(sharingCells) {
			stored = append(stored, st.disk.Stored(id))
		}
		st.group = replica.NewGroup(c.now, st.self, sharingStore{st, c}, stored)
	}
	for _, steps := range []string{"run 400ms\nisolate\nplan a a b", "open\nserve spare=c"} {
		c.play(t, steps)
		for id := range cell.ID(sharingCells) {
			c.record.Cell = id
			c.play(t, "tell a b c")
		}
		c.run(200 * time.Millisecond)
	}
	c.write(strings.Repeat("x", entryBytes))
	c.play(t, "run 500ms\ncut c\nrun 2s")
	for range entries {
		c.write("x")
	}
	c.play(t, "run 500ms\nheal c")
	c.sent, c.longWait, c.longStall = 0, 0, 0
	for id := range c.movedAt {
		c.movedAt[id] = c.now
	}
	return c
}

// write adds an entry to every cell, and lets a pulse pass.
func (c *sharedSpare) write(text string) {
	c.requests = []string{"write"}
	for id := range cell.ID(sharingCells) {
		c.named("a").group.Step(c.now, msg.To(cell.FirstGuest), &msg.Request{Cell: id, Epoch: c.record.Epoch, Write: true, Timeout: time.Second, Body: []byte(text)})
	}
	c.run(50 * time.Millisecond)
	c.out.Reset()
}

// behind returns the most entries that a spare lacks.
func (c *sharedSpare) behind() (most cell.Position) {
	for id := range sharingCells {
		most = max(most, c.reports[0][id].Last.Position-c.reports[2][id].Last.Position)
	}
	return most
}

func (c *sharedSpare) mustCatchUp(t *testing.T, limit time.Duration) {
	t.Helper()
	for end := c.now + limit; c.behind() > 0; c.run(100 * time.Millisecond) {
		if c.now > end {
			t.Fatalf("after %v a spare lacks %d entries", limit, c.behind())
		}
	}
}

func TestReturningSpareKeepsAThinLinksQueueShort(t *testing.T) {
	long.Test(t)
	const perByte, missedBytes = 2 * time.Microsecond, 1 << 20 // 4 Mbit/s
	for _, entryBytes := range []int{8 << 10, 100 << 10, 256 << 10} {
		synctest.Test(t, func(t *testing.T) {
			c := newSharedSpare(t, missedBytes/entryBytes, entryBytes)
			c.perByte = perByte
			c.mustCatchUp(t, sharingCells*missedBytes*perByte*3/2)
			if c.longWait > 500*time.Millisecond || c.longStall > 10*time.Second {
				t.Errorf("with entries of %d bytes, the queue reached %v, and a spare got no further for %v", entryBytes, c.longWait, c.longStall)
			}
		})
	}
}

func TestReturningSpareIsFedSlowlyWhileEitherStoreIsBusy(t *testing.T) {
	long.Test(t)
	// Each is the lowest pace for the time of the test, and a first burst.
	for busy, most := range map[string]int{"a": 6<<20 + 100<<10, "c": 2 << 20} {
		for entryBytes, excess := range map[int]int{32 << 10: 0, largeEntryBytes: 2 * largeEntryBytes} {
			synctest.Test(t, func(t *testing.T) {
				c := newSharedSpare(t, (1<<20)/entryBytes, entryBytes)
				c.busy = c.named(busy)
				if c.run(5 * time.Second); c.sent < most/2 || c.sent > most+excess {
					t.Errorf("while %s was busy, the spare was sent %d bytes, and the pace allows %d", busy, c.sent, most)
				}
				c.busy = nil
				c.mustCatchUp(t, 8*time.Second)
			})
		}
	}
}

func TestReturningSpareOutrunsItsCellAtTheLowestPace(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		c := newSharedSpare(t, 100, 8<<10)
		c.busy = c.named("c")
		for range 400 { // Eight times the pace.
			c.write("x")
		}
		if c.behind() > 4 {
			t.Errorf("a spare still lacks %d entries", c.behind())
		}
	})
}

func TestALostParcelIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, messages := newSharedSpare(t, 8, 100<<10), 0
		c.lose = func(msg.Message) bool {
			messages++
			return messages < 400 && messages%7 == 0
		}
		c.mustCatchUp(t, 15*time.Second)
	})
}
