package sim

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/sim/faultfs"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/wallet"
)

// Seeds from RealEngine up to LargeSites run each store on package storage, with
// limits so small that it flushes, compacts and trims all the time. They must run
// in a synctest bubble, whose clock then follows the simulated one. The engine has
// goroutines of its own, so such a seed repeats its run only roughly.
//
// The disk in memory stays, as the engine's model. Every write goes to both, every
// read is answered by the engine and compared (enginecopy.go), and each start
// makes the model anew from what the engine has found (enginestart.go).
const RealEngine = 500_000_000_000

const (
	dataDir = "/data"
	// engineStep is how often the engines' clock catches up.
	engineStep = 10 * time.Millisecond
	// maxRestart is how long a store that has stopped itself stays down.
	maxRestart = time.Second
)

// engineHost is a store's real engine. The methods that the rest of the simulator
// calls do nothing on a nil one.
type engineHost struct {
	store  *storeHost
	limits storage.Options
	files  *faultfs.Disk
	// model is the disk in memory that the files stand for. A fault may put
	// another in the store, and the files are then written afresh from that.
	model *memdisk.Disk
	// promises is by cell, and nil if the files owe nothing.
	promises []promise
	// planted has the rows that have been made wrong.
	planted []plantedRow
	// life is nil while the process is down.
	life *engineLife
}

// engineLife is one process's engine.
type engineLife struct {
	*storage.Engine
	mount     *faultfs.Mount
	snapshots []*state.Snapshot

	// mu guards what the engine's goroutines have said.
	mu      sync.Mutex
	failure error
	damage  []damage
	lines   []string
}

type damage struct {
	id    cell.ID
	cause error
}

// addEngines puts an engine beneath each store, and makes half of the faults its own.
func (w *world) addEngines() {
	kinds := pick(w, engineKinds, engineKinds, []faultKind{{"wrong row in an engine", plantRow}})
	for range len(w.kinds) {
		w.kinds = append(w.kinds, pick(w, kinds...))
	}
	for _, s := range w.stores {
		s.engine = &engineHost{store: s, files: faultfs.New(w.rand.Uint64()), model: s.disk, limits: storage.Options{
			MemoryBytes: pick[int64](w, 8<<10, 256<<10, 1<<20, 16<<20),
			LogBytes:    pick[int64](w, 16<<10, 64<<10, 1<<20),
			LogAge:      pick(w, 200*time.Millisecond, time.Second, 3*time.Second),
			FanIn:       2 + int(s.ID)%3,
			AccessHints: wallet.AccessHints, Schema: wallet.Schema,
		}}
	}
	var step func()
	step = func() {
		w.after(engineStep, step)
		time.Sleep(engineStep)
		synctest.Wait()
	}
	step()
}

func (w *world) closeEngines() {
	for _, s := range w.stores {
		s.engine.crash()
	}
}

// Write takes a line of the engine's log.
func (l *engineLife) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lines = append(l.lines, string(line[:len(line)-1]))
	return len(line), nil
}

// open starts the engine, or else ends the process.
func (e *engineHost) open() {
	l := &engineLife{mount: e.files.Mount()}
	opts := e.limits
	opts.FS, opts.Log = l.mount, slog.New(slog.NewTextHandler(l, nil))
	opts.Damaged = func(id cell.ID, cause error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.damage = append(l.damage, damage{id, cause})
	}
	opts.Failed = l.fail
	e.life = l
	var err error
	l.Engine, err = storage.Open(dataDir, opts)
	if err != nil {
		l.fail(fmt.Errorf("cannot start: %w", err))
	}
	e.maybeExit()
	e.store.every(engineStep, e.listen)
}

// fail is the process's exit: the disk sees nothing that it does afterwards.
func (l *engineLife) fail(cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if crashed, _ := l.mount.State(); !crashed {
		l.failure = cause
		l.mount.Crash()
	}
}

// listen passes on what the engine has said in the background.
func (e *engineHost) listen() {
	e.maybeExit()
	s, l := e.store, e.life
	l.mu.Lock()
	found := l.damage
	l.damage = nil
	l.mu.Unlock()
	for _, d := range found {
		s.group.Discard(s.clock(), d.id, d.cause)
	}
	for id, c := range s.copies {
		demand := state.Unread
		if c.record.HasStore(s.ID) {
			demand = state.ReadNow
		}
		l.States().Expect(cell.ID(id), demand)
	}
}

// maybeExit ends the process if its disk has lost power or its engine has failed.
// It follows each call that makes something durable, so that nothing rests on that.
func (e *engineHost) maybeExit() {
	s, l := e.store, e.life
	crashed, _ := l.mount.State()
	l.mu.Lock()
	failure, lines := l.failure, l.lines
	l.lines = nil
	l.mu.Unlock()
	for _, line := range lines {
		s.w.logf("%s logs %s", s.Name, line)
	}
	switch {
	case !crashed:
		return
	case failure == nil:
		s.w.logf("%s loses power between two file operations", s.Name)
		s.w.count("engine: crashes between file operations")
	case l.Engine == nil && !e.hasFailedCalls():
		s.w.fail("engine", "%s %v", s.Name, failure)
	case !e.excused():
		s.w.fail("engine", "%s stops with a sound disk: %v", s.Name, failure)
	default:
		s.w.logf("%s stops: %v", s.Name, failure)
		s.w.count("engine: stops")
	}
	s.blown = func() {
		s.stop()
		s.w.after(s.w.upTo(maxRestart), s.start)
	}
	panic(crash{})
}

func (e *engineHost) hasFailedCalls() bool {
	_, failed := e.life.mount.State()
	return failed > 0
}

// excused reports whether the engine has had cause to give an error.
func (e *engineHost) excused() bool { return e.store.w.rotten == e.store || e.hasFailedCalls() }

// explains reports whether a copy's error comes from a fault of the engine's files.
func (e *engineHost) explains(cause error) bool {
	verdict := errors.Is(cause, replica.ErrDiverged) || errors.Is(cause, replica.ErrOverruled) || errors.Is(cause, replica.ErrMachine)
	if e == nil || verdict {
		return false
	}
	e.maybeExit()
	// Without damage to a file, none may be claimed.
	return e.store.w.rotten == e.store || e.hasFailedCalls() && errors.Is(cause, storage.ErrUnreadable)
}

// sync makes every write durable.
func (e *engineHost) sync() {
	if e == nil {
		return
	}
	e.life.Submit()
	synctest.Wait()
	e.maybeExit()
	if e.life.Stall() > 0 {
		e.store.w.fail("engine", "%s does not sync its log", e.store.Name)
	}
	for i := range e.promises {
		e.promises[i].synced()
	}
}

// crash ends the engine's life.
func (e *engineHost) crash() {
	if e == nil || e.life == nil {
		return
	}
	l, counts := e.life, e.store.w.result.Counts
	e.life, e.model = nil, e.store.disk
	l.mount.Crash()
	if l.Engine == nil {
		return
	}
	stats := l.Stats()
	counts["engine: flushes"] += int(stats.Flushes)
	counts["engine: merges of segments"] += int(stats.Merges)
	counts["engine: indexes of segments"] += int(stats.IndexBuilds)
	for _, s := range l.snapshots {
		s.Discard()
	}
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_ = l.Close() // It repeats any failure.
	}()
	select {
	case <-closed:
		synctest.Wait()
	case <-time.After(time.Minute):
		e.store.w.fail("engine", "%s cannot close its engine", e.store.Name)
	}
}

// carriedSnapshot is a snapshot for both the model and the engine.
type carriedSnapshot struct {
	memdisk.State
	files *state.Snapshot
}

// fetch takes the snapshot of another engine that matches its model's, if it can.
func (e *engineHost) fetch(from *engineHost, id cell.ID, model memdisk.State) (replica.Snapshot, bool) {
	if e == nil {
		return model, true
	}
	if from.life == nil {
		return nil, false
	}
	w, snapshot := e.store.w, e.life.States().Receive(id)
	e.life.snapshots = append(e.life.snapshots, snapshot)
	export, err := from.life.States().ExportSince(id, snapshot.Base())
	if err == nil {
		_, err = io.CopyBuffer(snapshot, io.NewSectionReader(export, 0, export.Size()), make([]byte, 1+w.rand.IntN(4096)))
		err = errors.Join(err, export.Close())
	}
	if err == nil {
		err = snapshot.Finish()
	}
	if err == nil && snapshot.IsDifference() {
		w.count("engine: differences")
	}
	switch {
	case err != nil && !e.excused() && !from.excused():
		w.fail("engine", "%s cannot fetch cell %d from %s: %v", e.store.Name, id, from.store.Name, err)
	case err != nil:
		w.logf("%s cannot fetch cell %d from %s: %v", e.store.Name, id, from.store.Name, err)
		snapshot.Discard()
		if errors.Is(err, integrity.ErrWrong) && export != nil && !snapshot.IsDifference() {
			e.store.group.RejectSnapshot(e.store.clock(), id)
		}
		return nil, false
	case snapshot.Applied() != model.Mark:
		w.fail("engine", "%s gives a snapshot of cell %d at %v, having applied %v", from.store.Name, id, snapshot.Applied(), model.Mark)
	case w.faults.on && w.chance(0.1):
		snapshot.Discard() // It expires before its turn comes.
	}
	return carriedSnapshot{model, snapshot}, true
}
