package backfill

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/kv"
)

const (
	source, target, third cell.NodeID = 1, 2, 3
	roundTrip                         = 90 * time.Millisecond
	// A state of largeKeys is several windows long.
	largeKeys = 3000
)

type store struct {
	fs      *vfs.MemFS
	engine  *storage.Engine
	service *Service
	used    atomic.Uint64
	// out is the link from this store.
	out   thinLink
	delay linkDelay
}

// pair is two stores and the link between them, on a fake clock. A third store may have a copy too.
type pair struct {
	*testing.T
	stores map[cell.NodeID]*store
	done   chan arrival
	flying sync.WaitGroup

	mu sync.Mutex
	// link may change a message, or return false to lose it.
	link func(msg.Message) bool
	// mkdir, if set before any fetch, is called as the target makes a folder.
	mkdir func()
	// sync, if set before any fetch, is called as either store syncs a file or a folder.
	sync func(node cell.NodeID, path string)
	// unreadable, if set, fails the target's reads of the paths that contain it.
	unreadable atomic.Pointer[string]
}

type arrival struct {
	cell     cell.ID
	snapshot replica.Snapshot
}

func withPair(t *testing.T, test func(*pair)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := &pair{T: t, stores: map[cell.NodeID]*store{}, done: make(chan arrival, cell.Count)}
		for _, id := range []cell.NodeID{source, target, third} {
			s := &store{fs: vfs.NewMem()}
			fs := errorfs.Wrap(s.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if id == target && op.Kind == errorfs.OpMkdirAll && p.mkdir != nil {
					p.mkdir()
				}
				if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && p.sync != nil {
					p.sync(id, op.Path)
				}
				if id == target && op.Kind == errorfs.OpFileReadAt && p.unreadable.Load() != nil && strings.Contains(op.Path, *p.unreadable.Load()) {
					return syscall.EIO
				}
				return nil
			}))
			var err error
			s.engine, err = storage.Open("/data", storage.Options{FS: sizedFS{fs, &s.used}, MemoryBytes: 64 << 20, Schema: kv.Schema{AppendOnly: "l"}})
			p.must(err)
			p.stores[id] = s
			p.start(id)
		}
		defer func() {
			for _, s := range p.stores {
				s.service.Close()
				p.must(s.engine.Close())
			}
			p.flying.Wait()
		}()
		test(p)
	})
}

func (p *pair) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *pair) start(id cell.NodeID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stores[id].service = New(p.stores[id].engine, func(to msg.Addr, m msg.Message) {
		sent := msg.Encode(nil, m)
		queued := p.stores[id].out.carry(len(sent))
		ahead, arrived := p.stores[id].delay.hold(len(sent))
		p.flying.Go(func() {
			time.Sleep(queued + roundTrip/2)
			ahead()
			defer arrived()
			m, err := msg.Decode(sent)
			p.mu.Lock()
			defer p.mu.Unlock()
			if err == nil && (p.link == nil || p.link(m)) {
				p.stores[to.Node].service.Handle(msg.To(id), m)
			}
		})
	}, func(id cell.ID, s replica.Snapshot) { p.done <- arrival{id, s} }, slog.New(slog.NewTextHandler(p.Output(), nil)))
}

func (p *pair) setLink(link func(msg.Message) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.link = link
}

// fill gives the source a state of n keys with a KiB each, at a position.
func (p *pair) fill(id cell.ID, n int, at cell.Position) {
	var changes kv.Changes
	random, value := rand.NewChaCha8([32]byte{byte(id)}), make([]byte, 1024)
	for i := range n {
		_, _ = random.Read(value)
		changes = changes.Add(binary.AppendUvarint([]byte("k"), uint64(i)), value)
	}
	c, _ := p.stores[source].engine.Copy(id)
	p.must(c.Apply([]cell.Entry{{Epoch: 2, Changes: changes}}, cell.Mark{Epoch: 2, Position: at}))
}

// want asks for cells as their copies would, for up to limit, and installs and
// checks what comes. It returns the cells in order of arrival. Cell 0 is urgent.
func (p *pair) want(limit time.Duration, cells ...cell.ID) (arrived []cell.ID) {
	for end := time.Now().Add(limit); len(arrived) < len(cells) && time.Now().Before(end); time.Sleep(tick) {
		for len(p.done) > 0 {
			a := <-p.done
			c, _ := p.stores[target].engine.Copy(a.cell)
			p.must(c.Install(a.snapshot))
			if p.digest(source, a.cell) != p.digest(target, a.cell) {
				p.Fatalf("cell %d differs from its source", a.cell)
			}
			arrived = append(arrived, a.cell)
		}
		for _, id := range cells {
			if !slices.Contains(arrived, id) {
				p.stores[target].service.Want(id, source, 5, id == 0)
			}
		}
	}
	return arrived
}

func (p *pair) mustGet(limit time.Duration, cells ...cell.ID) []cell.ID {
	p.Helper()
	arrived := p.want(limit, cells...)
	if len(arrived) != len(cells) {
		p.Fatalf("only %v arrived in %v", arrived, limit)
	}
	return arrived
}

func (p *pair) digest(node cell.NodeID, id cell.ID) uint64 {
	c, _ := p.stores[node].engine.Copy(id)
	sum := xxhash.New()
	p.must(c.Scan(nil, []byte("z"), func(key, value []byte) bool {
		_, _ = sum.Write(slices.Concat(key, value))
		return true
	}))
	return sum.Sum64()
}

func (p *pair) files(node cell.NodeID) []string {
	names, err := p.stores[node].fs.List("/data/state")
	p.must(err)
	return names
}

func TestSmallCellsTakeOneRoundTripTogether(t *testing.T) {
	withPair(t, func(p *pair) {
		var cells []cell.ID
		for id := range cell.ID(maxSmall) {
			p.fill(id, int(id), 5)
			cells = append(cells, id)
		}
		p.knowLinkIsWide()
		p.mustGet(2*roundTrip, cells...)
	})
}

func TestSmallCellsAreUnpackedInTurn(t *testing.T) {
	withPair(t, func(p *pair) {
		var busy, calls atomic.Int32
		p.mkdir = func() {
			if n := busy.Add(1); n > maxUnpacking {
				p.Errorf("%d snapshots are being unpacked at once", n)
			}
			time.Sleep(time.Millisecond)
			calls.Add(1)
			busy.Add(-1)
		}
		cells := []cell.ID{1, 2, 3, 4, 5, 6, 7, 8}
		for _, id := range cells {
			p.fill(id, 10, 5)
		}
		if p.mustGet(time.Second, cells...); int(calls.Load()) < len(cells) {
			p.Errorf("the test saw only %d folders made", calls.Load())
		}
	})
}

func TestLostAndGarbledMessages(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, largeKeys, 5)
		rng := rand.New(rand.NewPCG(1, 2))
		p.setLink(func(m msg.Message) bool {
			if part, ok := m.(*msg.SnapshotPart); ok && len(part.Data) > 0 && rng.IntN(5) == 0 {
				part.Data[rng.IntN(len(part.Data))]++
			}
			return rng.IntN(5) > 0
		})
		p.mustGet(time.Minute, 1)
	})
}

func TestFetchCarriesOnAfterABrokenLink(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, largeKeys, 5)
		p.knowLinkIsWide()
		p.want(4*roundTrip, 1)
		p.setLink(func(msg.Message) bool { return false })
		before := p.stores[target].service.Fetched(1)
		p.want(time.Minute, 1)
		p.setLink(nil)
		p.mustGet(2*time.Second, 1)
		if total := p.stores[target].service.Fetched(1); before < smallBytes || total > largeKeys*1024+smallBytes/2 {
			p.Errorf("fetched %d bytes before the break and %d in all", before, total)
		}
	})
}

func TestFetchStartsAgainIfTheSourceRestarts(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, largeKeys, 5)
		p.want(3*roundTrip, 1)
		p.stores[source].service.Close()
		p.fill(1, largeKeys+100, 6)
		p.start(source)
		p.mustGet(5*time.Second, 1)
	})
}

func TestUrgentCellOvertakesAndTheQueueShowsProgress(t *testing.T) {
	withPair(t, func(p *pair) {
		cells := []cell.ID{1, 2, 3, 4, 5, 6, 7, 8, 0}
		for _, id := range cells {
			p.fill(id, largeKeys, 5)
		}
		var served []cell.ID
		p.setLink(func(m msg.Message) bool {
			if part, ok := m.(*msg.SnapshotPart); ok && len(part.Data) > 0 && !slices.Contains(served, part.Cell) {
				served = append(served, part.Cell)
			}
			return true
		})
		p.want(4*roundTrip, cells...)
		p.setLink(nil)
		if !slices.Contains(served, 0) || slices.Contains(served, 8) || p.stores[target].service.Fetched(8) == 0 {
			p.Errorf("served %v, and cell 8 shows %d bytes", served, p.stores[target].service.Fetched(8))
		}
		p.mustGet(10*time.Second, cells...)
	})
}

func TestSourceThatIsBehindSendsNothingYet(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, 1, 4)
		if arrived := p.want(5*time.Second, 1); len(arrived) > 0 {
			p.Fatal("a snapshot beneath the least position arrived")
		}
		p.fill(1, 2, 5)
		p.mustGet(time.Second, 1)
	})
}

func TestDamagedFileIsNeverInstalled(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, largeKeys, 5)
		p.setLink(func(m msg.Message) bool {
			if part, ok := m.(*msg.SnapshotPart); ok && part.Chunk == 5 {
				part.Data = bytes.ToUpper(part.Data)[:len(part.Data)]
				part.Sum = xxhash.Sum64(part.Data)
			}
			return true
		})
		if arrived := p.want(3*time.Second, 1); len(arrived) > 0 {
			p.Fatal("the snapshot arrived")
		}
		p.setLink(nil)
		p.mustGet(5*time.Second, 1)
	})
}

func TestWhatIsNotWantedOrNotInstalledIsRemoved(t *testing.T) {
	withPair(t, func(p *pair) {
		p.fill(1, largeKeys, 5)
		p.fill(2, 1, 5)
		p.knowLinkIsWide()
		p.want(tick, 1, 2)
		time.Sleep(3 * roundTrip)
		p.setLink(func(msg.Message) bool { return false })
		if len(p.done) != 1 || len(p.files(target)) != 2 {
			p.Fatalf("%d snapshots are done, and the target has %q", len(p.done), p.files(target))
		}
		time.Sleep(offerIdle + time.Second)
		// The source keeps a folder and a marker for each cell.
		if len(p.files(target)) != 0 || len(p.files(source)) != 4 {
			p.Errorf("the target has %q and the source %q", p.files(target), p.files(source))
		}
	})
}
