package route

import (
	"math/bits"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// cutLinks cuts the links between sites whose bits are set, of ten.
func (w *world) cutLinks(links int) {
	for a := range celltest.Sites {
		for b := range a {
			w.apart[a][b], w.apart[b][a], links = links&1 != 0, links&1 != 0, links>>1
		}
	}
}

// promised returns the sites, as bits, that may be home to a cell which is promised
// writes: three that all reach each other, and those with a partner among them.
func (w *world) promised() (core, homes uint) {
	for set := range uint(1 << celltest.Sites) {
		whole := bits.OnesCount(set) == 3
		for a := range celltest.Sites {
			for b := range a {
				whole = whole && (set>>a&1 == 0 || set>>b&1 == 0 || !w.apart[a][b])
			}
		}
		if whole {
			core |= set
		}
	}
	for a := range celltest.Sites {
		for b := range celltest.Sites {
			if core>>b&1 != 0 && !w.apart[a][b] {
				homes |= 1 << a
			}
		}
	}
	return core, homes
}

func TestReadyGatewayReachesEveryPromisedCellUnderAnyCuts(t *testing.T) {
	long.Test(t)
	for _, shape := range []struct{ stores, callers int }{{1, 1}, {12, 400}} {
		for links := range 1 << 10 {
			w := newWorld(uint64(links), DefaultLimits)
			for i := celltest.Sites; i < shape.stores*celltest.Sites; i++ {
				w.topology.Nodes = append(w.topology.Nodes, cell.Node{ID: cell.FirstStore + cell.NodeID(i), Site: cell.Site(i % celltest.Sites)})
			}
			w.setCallers(shape.callers)
			w.wait(3 * time.Second)
			w.cutLinks(links)
			w.wait(20 * time.Second)
			core, homes := w.promised()
			if core>>ownSite&1 != 0 && !w.Ready() {
				t.Errorf("%+v, cuts %010b: not ready, though its site is one of three that are joined", shape, links)
			}
			for _, n := range w.topology.Stores() {
				if path := w.link(n.ID).addr; w.Ready() && homes>>n.Site&1 != 0 && !w.reachable(path) {
					t.Fatalf("%+v, cuts %010b: ready, but %+v leads nowhere", shape, links, path)
				}
			}
		}
	}
}

func TestStuckCellsMakeNoGatewayUnready(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	w.dead[storeOf(0)], w.dead[storeOf(1)], w.dead[storeOf(2)] = true, true, true
	for i := range w.truth {
		w.truth[i].Stuck = w.dead[w.truth[i].Home]
	}
	if w.wait(5 * time.Second); !w.Ready() {
		t.Error("not ready, though it reaches every cell that serves")
	}
}

func TestOneOfFewCallersSeesItsCutAtOnce(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed, DefaultLimits)
		w.setCallers(fewCallers)
		w.wait(3*time.Second + time.Duration(seed)*7*time.Millisecond)
		w.cutLinks(1<<10 - 1)
		if w.wait(650 * time.Millisecond); w.Ready() {
			t.Fatalf("seed %d: ready 650 ms after its site was cut off", seed)
		}
		w.cutLinks(0)
		if w.wait(500 * time.Millisecond); !w.Ready() {
			t.Fatalf("seed %d: not ready after the heal", seed)
		}
	}
}

func TestOneOfManyCallersIsNotSurelyReadyASecondAfterItsCut(t *testing.T) {
	// A message that was on its way at the cut comes up to half of the longest round trip after it.
	const limit = time.Second - 45*time.Millisecond
	for seed := range uint64(150) {
		w := newWorld(seed, DefaultLimits)
		w.wait(3*time.Second + time.Duration(seed)*7*time.Millisecond)
		if w.Unsure(w.now) {
			w.wait(100 * time.Millisecond)
		}
		if !w.Ready() || w.Unsure(w.now) {
			t.Fatalf("seed %d: not surely ready before the cut", seed)
		}
		w.cutLinks(1<<10 - 1)
		if w.wait(limit); w.Ready() && !w.Unsure(w.now) {
			t.Fatalf("seed %d: surely ready %v after its site was cut off", seed, limit)
		}
		if w.wait(650 * time.Millisecond); w.Ready() || w.Unsure(w.now) {
			t.Fatalf("seed %d: the cut has not been seen", seed)
		}
	}
}

func TestOneOfManyCallersRefusesRequestsASecondAfterItsCut(t *testing.T) {
	if knownbug.Shows(t, `still takes requests`) {
		return
	}
	for seed := range uint64(150) {
		w := newWorld(seed, DefaultLimits)
		w.wait(3*time.Second + time.Duration(seed)*7*time.Millisecond)
		w.cutLinks(1<<10 - 1)
		if w.wait(time.Second); !w.way.cutOff() {
			t.Fatalf("seed %d: it still takes requests a second after its site was cut off", seed)
		}
	}
}
