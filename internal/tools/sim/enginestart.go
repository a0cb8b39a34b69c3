package sim

import (
	"errors"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/tools/sim/faultfs"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

// promise is what a copy's files may hold after a crash. The protocol survives the
// loss of one disk, and would hide most of what an engine forgets.
type promise struct {
	// ends has how the copy stood at its last sync, and after each write since.
	ends []logEnd
	// reset is the highest position that the log was restarted above. A log that
	// begins above both that and the state has been trimmed too far.
	reset cell.Position
	// installed is the mark of the last snapshot, and erased excuses any state.
	installed cell.Mark
	erased    bool
}

type logEnd struct {
	epoch cell.Epoch
	last  cell.Mark
}

func (p *promise) newest() logEnd { return p.ends[len(p.ends)-1] }

func (p *promise) synced() { p.ends, p.erased = p.ends[len(p.ends)-1:], false }

func (p *promise) keptBy(found replica.Saved) bool {
	end := logEnd{found.Record.Epoch, found.Log.Last()}
	// A log that was never written goes on from the state.
	unwritten := end.last == found.Applied && slices.Contains(p.ends, logEnd{epoch: end.epoch})
	stateKept := !found.Applied.Less(p.installed) && found.Log.Beneath.Position <= max(p.reset, found.Applied.Position)
	return (slices.Contains(p.ends, end) || unwritten) && (stateKept || p.erased)
}

// start opens the engine, and gives the store a model of what that has found.
func (e *engineHost) start() {
	if e == nil {
		return
	}
	s := e.store
	if s.disk != e.model {
		e.rewrite()
	}
	e.open()
	model, promises := &memdisk.Disk{}, []promise(nil)
	for _, h := range s.w.histories {
		_, found := e.life.Copy(h.id)
		if e.promises != nil && s.w.rotten != s && !e.promises[h.id].keptBy(found) {
			h.fail("engine", "%s starts with epoch %d, log %v and state %v, having promised %+v",
				s.Name, found.Record.Epoch, found.Log, found.Applied, e.promises[h.id])
		}
		promises = append(promises, promise{
			ends: []logEnd{{found.Record.Epoch, found.Log.Last()}}, reset: found.Log.Beneath.Position, installed: found.Applied,
		})
		h.fill(model.Copy(h.id), found, s)
		model.Copy(h.id).Damaged = s.disk.Copy(h.id).Damaged
	}
	s.disk, e.model, e.promises = model, model, promises
}

// fill gives an empty copy the entries and the state that a store's marks stand for.
func (h *history) fill(c *memdisk.Copy, found replica.Saved, s *storeHost) {
	values := kv.Memory{}
	for _, e := range h.branch(found.Applied) {
		h.w.books.must(values.Apply(e.changes))
	}
	h.w.books.must(c.Install(memdisk.NewState(values, found.Applied, false)))
	c.Record, c.Doubts, c.Span = found.Record, found.Doubts, found.Log.Clone()
	for _, e := range h.branch(found.Log.Last())[found.Log.Beneath.Position:] {
		if !found.Log.Contains(e.Mark) {
			h.fail("engine", "%s starts with the log %v, which is not one branch", s.Name, found.Log)
		}
		c.Log = append(c.Log, cell.Entry{Epoch: e.Epoch, Changes: e.changes, Digest: e.digest})
		e.syncedBy.add(s.ID)
	}
}

// branch returns the entries through a mark, from the first.
func (h *history) branch(through cell.Mark) (entries []*entry) {
	if h.entries[through] == nil {
		h.fail("engine", "a store starts with the mark %v, which no entry has", through)
	}
	for e := h.entries[through]; e.Position > 0; e = e.beneath {
		entries = append(entries, e)
	}
	slices.Reverse(entries)
	return entries
}

// rewrite makes files for the old or empty disk that a fault has put in the store.
func (e *engineHost) rewrite() {
	s := e.store
	e.files, e.promises = faultfs.New(s.w.rand.Uint64()), nil
	opts := e.limits
	opts.FS = e.files.Unfaulted()
	engine, err := storage.Open(dataDir, opts)
	s.w.books.must(err)
	for _, h := range s.w.histories {
		from := s.disk.Copy(h.id)
		to, _ := engine.Copy(h.id)
		to.SaveRecord(from.Record)
		to.Reset(from.Span.Beneath)
		to.Append(from.Span.Beneath.Position+1, from.Log)
		if state := from.State(); state.Mark != (cell.Mark{}) {
			all, _ := scanAll(state) // A state in memory gives no error.
			var tally integrity.Tally
			err = errors.Join(err, all.Each(func(key, value []byte) { tally.Change(key, nil, value) }))
			err = errors.Join(err, to.Apply([]cell.Entry{{Changes: all, Digest: tally.AppendDigest(nil, 0)}}, state.Mark))
		}
	}
	engine.Flush()
	s.w.books.must(errors.Join(err, engine.Close()))
}
