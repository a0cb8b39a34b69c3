package backfill

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

const historyBytes = 240 * 64 << 10

// age gives a store a history of cell 1 in segments, of so many entries each.
func (p *pair) age(node cell.NodeID, flushEach cell.Position) {
	c, _ := p.stores[node].engine.Copy(1)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 64<<10)
	for at := cell.Position(1); int(at)*len(value) <= historyBytes; at++ {
		_, _ = random.Read(value)
		p.must(c.Apply([]cell.Entry{{Epoch: 2, Changes: kv.Changes{}.Add(fmt.Append(nil, "l", at), value)}}, cell.Mark{Epoch: 2, Position: at}))
		if at%flushEach == 0 {
			p.stores[node].engine.Flush()
		}
	}
}

// withTwoCopies runs a test in which the source and the third store have cell 1, in different segments.
// sent gives the bytes that have reached the target.
func withTwoCopies(t *testing.T, test func(p *pair, sent func() (total, most int))) {
	withPair(t, func(p *pair) {
		p.age(source, 20)
		p.age(third, 40)
		bySnapshot := make(map[uint64]int)
		p.setLink(func(m msg.Message) bool {
			if part, ok := m.(*msg.SnapshotPart); ok {
				bySnapshot[part.Snapshot] += len(part.Data)
			}
			return true
		})
		test(p, func() (total, most int) {
			p.mu.Lock()
			defer p.mu.Unlock()
			for _, bytes := range bySnapshot {
				total, most = total+bytes, max(most, bytes)
			}
			return total, most
		})
	})
}

var threeCopies = cell.Record{Cell: 1, Home: cell.Proc{Store: source}, Standby: cell.Proc{Store: target}, Spare: third}

func TestTwoCopiesShareALongHistory(t *testing.T) {
	withTwoCopies(t, func(p *pair, sent func() (total, most int)) {
		p.stores[target].service.Learned(threeCopies, target)
		p.mustGet(time.Minute, 1)
		if total, most := sent(); total > historyBytes*4/3 || most > historyBytes*3/4 {
			t.Errorf("of %d bytes, %d were sent, and %d in one snapshot", historyBytes, total, most)
		}
	})
}

func TestAFetchDoesNotWaitForASecondCopy(t *testing.T) {
	for name, fail := range map[string]func(*pair){
		"dead":  func(p *pair) { p.stores[third].service.Close() },
		"dying": func(p *pair) { p.want(time.Second, 1); p.stores[third].service.Close() },
		"empty": func(p *pair) { c, _ := p.stores[third].engine.Copy(1); c.Erase(false) },
	} {
		t.Run(name, func(t *testing.T) {
			withTwoCopies(t, func(p *pair, _ func() (total, most int)) {
				p.stores[target].service.Learned(threeCopies, target)
				fail(p)
				p.mustGet(10*time.Second, 1)
			})
		})
	}
}

func TestAMoveOfTheHomeLosesLittleOfAFetch(t *testing.T) {
	withTwoCopies(t, func(p *pair, sent func() (total, most int)) {
		for total := 0; total < historyBytes*2/3; total, _ = sent() {
			p.stores[target].service.Want(1, third, 5, false)
			time.Sleep(tick)
		}
		p.mustGet(time.Minute, 1)
		if total, _ := sent(); total > historyBytes*4/3 {
			t.Errorf("of %d bytes, %d were sent", historyBytes, total)
		}
	})
}

// The copy fits beside the reserve, but the disk has no room for what only saves copying.
func TestANearlyFullDiskTakesALongHistoryOnce(t *testing.T) {
	withTwoCopies(t, func(p *pair, sent func() (total, most int)) {
		s := p.stores[target]
		s.used.Store(diskBytes - s.engine.Room().Reserve() - historyBytes*5/4)
		s.service.Learned(threeCopies, target)
		p.mustGet(time.Minute, 1)
		if total, _ := sent(); total > historyBytes*4/3 {
			t.Errorf("of %d bytes, %d were sent", historyBytes, total)
		}
	})
}
