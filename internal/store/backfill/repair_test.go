package backfill

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/kv"
)

const ledgerRows = 120

func ledgerRow(at cell.Position, history int) (key, value []byte) {
	return fmt.Appendf(nil, "l%03d", at), fmt.Append(nil, "row ", at, " of history ", history)
}

// writeLedger gives a store cell 1 in segments of so many rows each, and returns their paths, oldest first.
func (p *pair) writeLedger(node cell.NodeID, each cell.Position, history int) (paths []string) {
	s := p.stores[node]
	c, _ := s.engine.Copy(1)
	for at := cell.Position(1); at <= ledgerRows; at++ {
		p.must(c.Apply([]cell.Entry{{Epoch: 2, Changes: kv.Changes{}.Add(ledgerRow(at, history))}}, cell.Mark{Epoch: 2, Position: at}))
		if at%each == 0 || at == ledgerRows {
			s.engine.Flush()
		}
	}
	s.service.Learned(threeCopies, node)
	states, err := s.fs.List("/data/state")
	p.must(err)
	dir := segment.Dir{FS: s.fs, Path: "/data/state/" + slices.Min(states)}
	files, err := s.fs.List(dir.Path)
	p.must(err)
	for _, n := range segment.Live(files, ledgerRows) {
		paths = append(paths, dir.PathOf(n))
	}
	return paths
}

func (p *pair) reboot(node cell.NodeID) {
	s := p.stores[node]
	s.service.Close()
	p.must(s.engine.Close())
	var err error
	s.engine, err = storage.Open("/data", storage.Options{FS: s.fs, Schema: kv.Schema{AppendOnly: "l"}})
	p.must(err)
	p.start(node)
	s.service.Learned(threeCopies, node)
}

// hasLedger reports whether a store's copy is sound, and has the rows of history 0.
func (p *pair) hasLedger(node cell.NodeID) bool {
	c, _ := p.stores[node].engine.Copy(1)
	var rows cell.Position
	err := c.Scan([]byte("l"), []byte("m"), func(key, value []byte) bool {
		rows++
		if k, v := ledgerRow(rows, 0); !slices.Equal(k, key) || !slices.Equal(v, value) {
			p.Errorf("store %d has %s=%s as row %d", node, key, value, rows)
		}
		return true
	})
	return err == nil && rows == ledgerRows && c.Sound()
}

func (p *pair) flip(node cell.NodeID, path string) {
	file, err := p.stores[node].fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	p.must(err)
	_, err = file.WriteAt([]byte("damage"), 20)
	p.must(err)
	p.must(file.Close())
}

func TestCopiesThatEachLostASegmentSupplyEachOther(t *testing.T) {
	type loss struct {
		each cell.Position
		lost []int
	}
	layouts := map[string]map[cell.NodeID]loss{
		"equal segments":        {source: {20, []int{0}}, target: {20, []int{2}}, third: {20, []int{5}}},
		"no boundary in common": {source: {17, []int{0}}, target: {19, []int{3}}, third: {23, []int{5}}},
		"several each":          {source: {17, []int{0, 4}}, target: {19, []int{1, 2}}, third: {23, []int{0, 5}}},
	}
	for name, layout := range layouts {
		for _, removed := range []bool{false, true} {
			for _, restarted := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, removed %t, restarted %t", name, removed, restarted), func(t *testing.T) {
					withPair(t, func(p *pair) {
						sent := 0
						p.setLink(func(msg.Message) bool { sent++; return sent%11 != 0 })
						for node, l := range layout {
							paths := p.writeLedger(node, l.each, 0)
							for _, i := range l.lost {
								if removed {
									p.must(p.stores[node].fs.Remove(paths[i]))
								} else {
									p.flip(node, paths[i])
								}
							}
							if restarted {
								p.reboot(node)
							}
						}
						time.Sleep(2 * time.Second)
						for node := range layout {
							if p.hasLedger(node) {
								p.Fatalf("store %d has no fault", node)
							}
						}
						time.Sleep(2 * time.Minute)
						for node := range layout {
							running := p.hasLedger(node)
							p.reboot(node)
							if !running || !p.hasLedger(node) {
								p.Errorf("store %d is not whole; before its restart: %t", node, running)
							}
						}
					})
				})
			}
		}
	}
}

func TestNoSegmentIsRebuiltFromAnotherHistoryOrFromTooFewRows(t *testing.T) {
	withPair(t, func(p *pair) {
		p.must(p.stores[target].fs.Remove(p.writeLedger(target, 20, 0)[1]))
		p.must(p.stores[third].fs.Remove(p.writeLedger(third, 10, 0)[3]))
		p.writeLedger(source, 17, 1)
		time.Sleep(time.Minute)
		if p.hasLedger(target) || p.hasLedger(third) {
			p.Error("a copy passes for whole")
		}
	})
}
