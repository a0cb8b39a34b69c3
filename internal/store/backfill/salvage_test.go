package backfill

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

const storyEntries = 120

// story is a log whose entries each add a row to a ledger, and put and delete hot ones. rows has the state after each.
type story struct {
	entries []cell.Entry
	rows    []map[string]string
}

func newStory(seed uint64) story {
	random := rand.New(rand.NewPCG(seed, 0))
	s, rows, total := story{}, map[string]string{}, uint64(0)
	for at := range cell.Position(storyEntries) {
		var changes kv.Changes
		var tally integrity.Tally
		change := func(key, value []byte) {
			changes = changes.Add(key, value)
			tally.Change(key, []byte(rows[string(key)]), value)
			rows[string(key)] = string(value)
			if value == nil {
				delete(rows, string(key))
			}
		}
		change(ledgerRow(at+1, 0))
		for i, n := range random.Perm(1000)[:20] {
			if key := fmt.Appendf(nil, "h%03d", n); i%4 == 0 {
				change(key, nil)
			} else {
				change(key, fmt.Appendf(nil, "%0100d", random.Uint64()))
			}
		}
		s.entries = append(s.entries, cell.Entry{Epoch: 2, Changes: changes, Digest: tally.AppendDigest(nil, total)})
		s.rows, total = append(s.rows, maps.Clone(rows)), tally.Total(total)
	}
	return s
}

// hotCopy says how a store holds a story, and what it loses.
type hotCopy struct {
	// It applies the entries through applied, and flushes after so many each. Its log has the last logged of them.
	applied, each, logged cell.Position
	harm                  harm
}

// harm is given the paths of a state's files.
type harm func(p *pair, disk *vfs.MemFS, paths []string)

func named(paths []string, prefix, suffix string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		return !strings.HasPrefix(vfs.Default.PathBase(path), prefix) || !strings.HasSuffix(path, suffix)
	})
}

// hotTable counts from the newest if i is negative.
func hotTable(paths []string, i int) string {
	tables := named(paths, "0", ".sst")
	return tables[(i+len(tables))%len(tables)]
}

func losesTable(i int) harm {
	return func(p *pair, disk *vfs.MemFS, paths []string) { p.must(disk.Remove(hotTable(paths, i))) }
}

func losesBlocks(i int, percents ...int64) harm {
	return func(p *pair, disk *vfs.MemFS, paths []string) {
		for _, percent := range percents {
			p.overwrite(disk, hotTable(paths, i), percent)
		}
	}
}

func losesManifest(p *pair, disk *vfs.MemFS, paths []string) {
	for _, path := range named(paths, "MANIFEST", "") {
		p.overwrite(disk, path, 50)
	}
}

// losesEveryEnd overwrites what follows the rows in each hot table, from so many bytes before its end.
func losesEveryEnd(before, length int64) harm {
	return func(p *pair, disk *vfs.MemFS, paths []string) {
		for _, path := range named(paths, "0", ".sst") {
			file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			p.must(err)
			info, err := file.Stat()
			p.must(err)
			_, err = file.WriteAt(make([]byte, length), info.Size()-before)
			p.must(err)
			p.must(file.Close())
		}
	}
}

func (h harm) andSegmentFiles(from, to int) harm {
	return func(p *pair, disk *vfs.MemFS, paths []string) {
		h(p, disk, paths)
		for _, path := range named(paths, "s", "")[from:to] {
			p.must(disk.Remove(path))
		}
	}
}

func (h harm) andSegment(i int) harm {
	return func(p *pair, disk *vfs.MemFS, paths []string) {
		h(p, disk, paths)
		p.overwrite(disk, named(paths, "s", "")[i], 10)
	}
}

func (p *pair) overwrite(disk *vfs.MemFS, path string, percent int64) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	p.must(err)
	info, err := file.Stat()
	p.must(err)
	const damage = "damage"
	_, err = file.WriteAt([]byte(damage), (info.Size()-int64(len(damage)))*percent/100)
	p.must(err)
	p.must(file.Close())
}

// tell gives a store a story as cell 1, harms it, and has that found.
func (p *pair) tell(node cell.NodeID, s story, h hotCopy, restarted bool) {
	store := p.stores[node]
	c, _ := store.engine.Copy(1)
	beneath := h.applied - h.logged
	c.Reset(cell.Mark{Epoch: 2, Position: beneath})
	c.Append(beneath+1, s.entries[beneath:h.applied])
	store.engine.Submit()
	for at := cell.Position(1); at <= h.applied; at++ {
		p.must(c.Apply(s.entries[at-1:at], cell.Mark{Epoch: 2, Position: at}))
		if at%h.each == 0 || at == h.applied && (restarted || h.logged == 0) {
			store.engine.Flush()
			time.Sleep(200 * time.Millisecond) // Any compaction ends.
		}
	}
	store.service.Learned(threeCopies, node)
	states, err := store.fs.List("/data/state")
	p.must(err)
	paths, err := store.fs.List("/data/state/" + slices.Min(states))
	p.must(err)
	for i := range paths {
		paths[i] = "/data/state/" + slices.Min(states) + "/" + paths[i]
	}
	slices.Sort(paths)
	h.harm(p, store.fs, paths)
	if restarted {
		p.reboot(node)
	}
}

// watchCopies asks, as their workers do, whether the copies are sound. It returns which have had a fault.
func (p *pair) watchCopies(d time.Duration) map[cell.NodeID]bool {
	faulty := map[cell.NodeID]bool{}
	for range d / time.Second {
		for node, s := range p.stores {
			if c, _ := s.engine.Copy(1); !c.Sound() {
				faulty[node] = true
			}
		}
		time.Sleep(time.Second)
	}
	return faulty
}

// isWhole reports whether a store's copy is sound. It must then have the story's rows, in sound files.
func (p *pair) isWhole(node cell.NodeID, s story, applied cell.Position) bool {
	e := p.stores[node].engine
	if c, _ := e.Copy(1); !c.Sound() {
		return false
	}
	v, err := e.States().View(1)
	p.must(err)
	defer v.Close()
	p.must(v.CheckFiles(func() error { return nil }))
	rows := map[string]string{}
	p.must(v.Audit(func(key, value []byte) { rows[string(key)] = string(value) }, func() error { return nil }))
	if v.Applied().Position != applied || !maps.Equal(rows, s.rows[applied-1]) {
		p.Errorf("store %d is sound at %v, with other rows than those of entry %d", node, v.Applied(), applied)
	}
	return true
}

func TestCopiesThatEachLostAPartOfTheirHotStateMakeOneWhole(t *testing.T) {
	// The target has applied the most. Once it is whole, the others can have its snapshots.
	for name, copies := range map[string][3]hotCopy{
		"blocks of the only table":        {{120, 120, 0, losesBlocks(0, 10, 50)}, {120, 120, 0, losesBlocks(0, 30, 50)}, {120, 120, 0, losesBlocks(0, 10, 70)}},
		"no flush in common":              {{120, 17, 5, losesBlocks(5, 40)}, {120, 19, 10, losesBlocks(3, 40)}, {120, 23, 10, losesBlocks(1, 40)}},
		"whole tables":                    {{120, 17, 5, losesTable(5)}, {120, 19, 10, losesTable(0)}, {120, 23, 10, losesTable(2)}},
		"footers":                         {{120, 17, 5, losesBlocks(0, 100)}, {120, 19, 10, losesBlocks(3, 100)}, {120, 23, 10, losesBlocks(-1, 100)}},
		"the newest header":               {{120, 20, 0, losesBlocks(-1, 0)}, {120, 30, 0, losesTable(1)}, {120, 40, 0, losesBlocks(-1, 0)}},
		"every manifest":                  {{120, 17, 5, losesManifest}, {120, 19, 10, losesManifest}, {120, 23, 10, losesManifest}},
		"the others are behind":           {{120, 30, 25, losesTable(-1)}, {100, 20, 0, losesTable(1)}, {90, 30, 0, losesTable(2)}},
		"rows that only another log has":  {{120, 20, 0, losesTable(-1)}, {120, 20, 30, losesTable(-1)}, {120, 20, 0, losesTable(-1)}},
		"deletes that others compacted":   {{120, 20, 0, losesTable(2)}, {120, 5, 0, losesBlocks(0, 20)}, {120, 6, 0, losesBlocks(0, 70)}},
		"another lost all that compacted": {{120, 20, 0, losesTable(2)}, {120, 5, 0, losesTable(0)}, {120, 6, 0, losesTable(-1)}},
		"every footer":                    {{120, 20, 0, losesEveryEnd(50, 50)}, {120, 30, 0, losesEveryEnd(50, 50)}, {120, 40, 0, losesEveryEnd(50, 50)}},
		"every table's properties":        {{120, 5, 0, losesEveryEnd(300, 100)}, {120, 6, 0, losesEveryEnd(300, 100)}, {120, 40, 0, losesEveryEnd(300, 100)}},
		"a manifest and a segment's file": {{120, 20, 0, harm(losesManifest).andSegmentFiles(2, 3)}, {100, 20, 0, losesTable(1)}, {90, 30, 0, losesTable(2)}},
		"a header and a segment's file":   {{120, 20, 0, losesBlocks(-1, 0).andSegmentFiles(2, 3)}, {120, 30, 0, harm(losesManifest).andSegmentFiles(2, 3)}, {120, 40, 0, harm(losesManifest).andSegmentFiles(2, 3)}},
		"a manifest and every segment":    {{120, 20, 0, harm(losesManifest).andSegmentFiles(0, 6)}, {120, 30, 0, losesTable(1)}, {120, 40, 0, losesTable(2)}},
		"changes beside a lost header":    {{120, 20, 0, losesBlocks(3, 0)}, {120, 20, 0, losesBlocks(3, 50)}, {120, 20, 0, losesTable(3)}},
		"segments too":                    {{120, 20, 0, losesTable(-1).andSegment(0)}, {120, 20, 0, losesTable(1).andSegment(2)}, {120, 20, 0, losesTable(2).andSegment(4)}},
	} {
		for _, restarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, restarted %t", name, restarted), func(t *testing.T) {
				withPair(t, func(p *pair) {
					s, sent := newStory(0), 0
					p.setLink(func(msg.Message) bool { sent++; return sent%11 != 0 })
					for i, node := range []cell.NodeID{target, source, third} {
						p.tell(node, s, copies[i], restarted)
					}
					if faulty := p.watchCopies(3 * time.Minute); len(faulty) != len(copies) {
						p.Fatalf("only %v had a fault", faulty)
					}
					p.isWhole(source, s, copies[1].applied)
					p.isWhole(third, s, copies[2].applied)
					running := p.isWhole(target, s, storyEntries)
					p.reboot(target)
					if !running || !p.isWhole(target, s, storyEntries) {
						p.Errorf("it is not whole; before its restart: %t", running)
					}
				})
			})
		}
	}
}

func TestNoHotStateIsRebuiltFromAnotherHistoryOrFromTooFewRows(t *testing.T) {
	withPair(t, func(p *pair) {
		s := newStory(0)
		p.tell(target, s, hotCopy{120, 20, 0, losesTable(4)}, false)
		p.tell(third, s, hotCopy{120, 30, 0, losesTable(2)}, false)
		p.tell(source, newStory(1), hotCopy{120, 20, 0, losesTable(0)}, false)
		p.watchCopies(2 * time.Minute)
		if p.isWhole(target, s, storyEntries) || p.isWhole(third, s, storyEntries) {
			p.Error("a copy passes for whole")
		}
	})
}

func TestOnlyTablesAndSegmentsAreLent(t *testing.T) {
	withPair(t, func(p *pair) {
		p.writeLedger(source, 20, 0)
		for _, file := range []string{"", "MANIFEST-000001", "../../log/0000000001.log", "../001-2.live", "log-9-9-9", "log--1"} {
			if data := p.stores[source].service.readLent(&msg.SegmentQuery{Cell: 1, File: file}); len(data) > 0 {
				p.Errorf("%q is lent", file)
			}
		}
	})
}
