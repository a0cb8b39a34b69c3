package sim

import (
	"cmp"
	"fmt"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/sim/faultfs"
)

// engineKinds are the faults of a real engine's files.
var engineKinds = []faultKind{
	{"power lost at a write", setTrap(nil)}, {"power lost at a write", setTrap(nil)},
	{"failed write", setTrap(syscall.EIO)}, {"failed write", setTrap(syscall.ENOSPC)},
	{"failed reads", failReads}, {"damaged file", damageFile}, {"damage after a start", damageAfterStart},
}

// filePaths aim a fault at a kind of file. Most operations are the log's.
var filePaths = []string{"", "/log", ".spare", "/state", ".sst", "MANIFEST", "marker.", "OPTIONS", ".live"}

// someStores returns the store near a node, and sometimes those that fail with it.
func (w *world) someStores(n *node) (nodes []*node) {
	near := w.storeNear(n).node
	for _, o := range pick(w, []*node{near}, w.neighbours(near)) {
		if o.ID.Role() == near.ID.Role() {
			nodes = append(nodes, o)
		}
	}
	return nodes
}

// setTrap has a write lose power or fail. The store may first be restarted, so that
// the write is one of its recovery. A trap waits until it springs or the faults end.
func setTrap(err error) func(*world, *node) (string, func()) {
	return func(w *world, n *node) (string, func()) {
		nodes := w.someStores(n)
		trap := faultfs.Trap{Path: pick(w, filePaths...), Countdown: 1 + w.rand.IntN(pick(w, 3, 30)), Err: err}
		for _, n := range nodes {
			files := w.store(n.ID).engine.files
			files.SetTrap(trap)
			w.faults.ends = append(w.faults.ends, func() { files.SetTrap(faultfs.Trap{}) })
		}
		w.maybeRestart(nodes[0], 0.2)
		return fmt.Sprintf("%s %+v", names(nodes), trap), nil
	}
}

func (w *world) maybeRestart(n *node, chance float64) {
	if n.up && w.chance(chance) {
		w.after(w.upTo(time.Second), func() { w.inject(faultKind{"crash", kill}, n) })
	}
}

// failReads changes no byte, so any number of stores may have it at once.
func failReads(w *world, n *node) (string, func()) {
	nodes, path, share := w.someStores(n), pick(w, "", pick(w, filePaths...)), pick(w, 1, 0.3, 0.03)
	var ends []func()
	for _, n := range nodes {
		files := w.store(n.ID).engine.files
		files.FailReads(path, share)
		ends = append(ends, func() { files.FailReads("", 0) })
	}
	w.maybeRestart(nodes[0], 0.3)
	return fmt.Sprintf("%s, %.0f%% of %q", names(nodes), 100*share, path), func() { callAll(ends) }
}

// damageFile may go unnoticed until any later start. So the first store that has it
// is the only one that may lose data for the rest of the run.
func damageFile(w *world, n *node) (string, func()) {
	s := cmp.Or(w.rotten, w.storeNear(n))
	if !w.mayLose(s, w.histories...) {
		return "", nil
	}
	kind, what, err := s.engine.files.Damage(w.rand, pick(w, dataDir, dataDir+"/state"))
	w.books.must(err)
	if kind == "" {
		return "", nil
	}
	w.rotten = s
	w.count("damaged: " + kind)
	w.maybeRestart(s.node, 0.5)
	return s.Name + " " + what, nil
}

// damageAfterStart spoils files that a store has read and passed, before it next writes them.
func damageAfterStart(w *world, n *node) (string, func()) {
	s := cmp.Or(w.rotten, w.storeNear(n))
	if !s.up {
		return "", nil
	}
	s.stop()
	s.start()
	for range 1 + w.rand.IntN(4) {
		w.after(w.upTo(50*time.Millisecond), func() { w.inject(faultKind{"damaged file", damageFile}, s.node) })
	}
	return s.Name, nil
}
