package backfill

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

// sizedFS is a disk of diskBytes, of which the test says how much is used.
type sizedFS struct {
	vfs.FS
	used *atomic.Uint64
}

const diskBytes = 1 << 30

func (s sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes - s.used.Load()}, nil
}

// grow gives cell 1 on the source another entry, of a KiB for each key, in a table of its own.
func (p *pair) grow(keys int) {
	engine := p.stores[source].engine
	at, _ := engine.States().Describe(1)
	at = cell.Mark{Epoch: 2, Position: at.Position + 1}
	var changes kv.Changes
	random, value := rand.NewChaCha8([32]byte{byte(at.Position)}), make([]byte, 1024)
	for i := range keys {
		_, _ = random.Read(value)
		changes = changes.Add(binary.AppendUvarint([]byte{'l', byte(at.Position)}, uint64(i)), value)
	}
	c, _ := engine.Copy(1)
	p.must(c.Apply([]cell.Entry{{Epoch: 2, Changes: changes}}, at))
	engine.Flush()
}

func (p *pair) fetchUntil(bytes uint64) {
	for p.stores[target].service.Fetched(1) < bytes {
		if len(p.want(tick, 1)) > 0 {
			p.Fatal("the snapshot arrived too soon")
		}
	}
}

func TestReturningStoreFetchesOnlyTheDifference(t *testing.T) {
	long.Test(t)
	withPair(t, func(p *pair) {
		p.fill(1, largeKeys, 5)
		p.mustGet(5*time.Second, 1)
		c, _ := p.stores[target].engine.Copy(1)
		c.Erase(false)
		before := p.stores[target].service.Fetched(1)
		for range 2 {
			time.Sleep(5 * time.Minute)
			p.grow(100)
		}
		p.mustGet(time.Second, 1)
		if got := p.stores[target].service.Fetched(1) - before; got > 220*1024 {
			p.Errorf("it missed 200 KiB and fetched %d bytes", got)
		}
	})
}

func TestFetchKeepsItsTablesThroughRestarts(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, 11_000, 5)
		p.fetchUntil(9 << 20)
		for _, id := range []cell.NodeID{source, target} {
			p.stores[id].service.Close()
			p.start(id)
		}
		p.mustGet(10*time.Second, 1)
		if got := p.stores[target].service.Fetched(1); got > 4<<20 {
			p.Errorf("with 8 of 11 MiB there, it fetched %d bytes", got)
		}
	})
}

func TestCopyStopsWhenTheDiskFillsAndGoesOnWhenItHasRoom(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, 11_000, 5)
		p.fetchUntil(1)
		s := p.stores[target]
		s.used.Store(diskBytes - s.engine.Room().Reserve() - 1<<20)
		if arrived := p.want(time.Minute, 1); len(arrived) > 0 || !s.service.Refused(1) || s.service.Refused(2) || !s.engine.Full() {
			p.Fatalf("%v arrived, and Refused is %v", arrived, s.service.Refused(1))
		}
		s.used.Store(0)
		if p.mustGet(20*time.Second, 1); s.service.Refused(1) {
			p.Error("the store still refuses")
		}
		if time.Sleep(time.Minute); s.engine.Full() {
			p.Error("the store is still full")
		}
	})
}

func TestSourceLetsGoOfASnapshotWhileItsDiskFills(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, largeKeys, 5)
		p.want(3*roundTrip, 1)
		p.setLink(func(msg.Message) bool { return false })
		held := len(p.files(source))
		p.stores[source].used.Store(diskBytes - 1<<20)
		if time.Sleep(3 * time.Second); held != 3 || len(p.files(source)) != 2 {
			p.Errorf("the source had %d files, and has %q", held, p.files(source))
		}
		p.setLink(nil)
		p.mustGet(5*time.Second, 1) // A new snapshot takes no room.
	})
}
