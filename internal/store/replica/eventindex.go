package replica

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// A home adds each entry's events to the index, in that entry, and once goes through the rows from before. See package event.

// A group's homes sweep up to sweepRows at a pulse, and then rest for rowTime a row. That is about a twentieth of a core.
// A step counts for at least leastSweepRows.
const sweepRows, leastSweepRows, rowTime = 2048, 16, 20 * time.Microsecond

// indexing is a home's part in the sweep.
type indexing struct {
	// finished says that it has nothing more to sweep, and wasEmpty that it had nothing at all.
	finished, wasEmpty bool
	// pace is its group's, while that may read.
	pace    *sweepPace
	cold    coldWork
	history historyWork
}

// sweepPace has the rows that a group's homes have read at the last tick, and when they may go on.
type sweepPace struct {
	read   int
	restTo time.Duration
}

// indexTx is an overlay as the index writes to it, past the rules for an application's rows.
type indexTx overlay

func (t *indexTx) Get(key []byte) ([]byte, error) { return (*overlay)(t).Get(key) }
func (t *indexTx) Add(key, value []byte)          { (*overlay)(t).change(key, nil, value) }

func (t *indexTx) Set(key, value []byte) {
	o := (*overlay)(t)
	o.change(key, o.replaced(key), value)
}

// eventTerm takes the cell's origin.
func (c *Copy) eventTerm(origin cell.Mark) event.Term {
	term := event.Term{MayBegin: c.host.ClusterVersion() >= version.V2, WasEmpty: c.home != nil && c.home.indexing.wasEmpty}
	term.Branch, term.Forced = EventBranch(c.forced(), origin), c.forced() != 0
	return term
}

// forced returns the epoch of the latest force on which the copy's log may rest, or zero.
func (c *Copy) forced() cell.Epoch {
	if c.record.ForcedPlan() { // Its early writes commit only if it is promoted.
		return c.record.Forced
	}
	return c.record.LastForce().Epoch
}

// Forced is that epoch for one of the group's copies.
func (g *Group) Forced(id cell.ID) cell.Epoch { return g.copies[id].forced() }

// EventBranch returns the Branch of an event.Term, from a cell's latest force and its origin.
func EventBranch(forced cell.Epoch, origin cell.Mark) uint32 {
	if forced == 0 && origin == (cell.Mark{}) {
		return 0
	}
	w := codec.Writer(make([]byte, 0, 32))
	codec.Uint(&w, &forced)
	cell.CodeMark(&w, &origin)
	return max(uint32(xxhash.Sum64(w.Buffer())), 1)
}

// noteRestoredForce takes the ForcedBranch of the step that opens a restored cell.
func (h *home) noteRestoredForce(branch uint32, at Stamp) {
	if branch != 0 && h.schema.Events != nil {
		err := event.NoteForce((*indexTx)(&h.tx), h.schema.Events, branch, at.UnixMicro)
		h.tx.err = cmp.Or(h.tx.err, err)
	}
}

// restartIndexing goes with each opening of the machine. A restore may have brought earlier rows.
func (h *home) restartIndexing() {
	h.indexing.finished, h.indexing.wasEmpty = false, false
	if h.schema.Events != nil {
		h.tx.events = &event.Batch{Schema: h.schema}
	}
}

// indexEvents completes the entry being made.
func (h *home) indexEvents() {
	if h.tx.err == nil && h.tx.events.Bytes() > 0 {
		unixMicro, _ := h.host.UnixMicro(h.now)
		err := h.tx.events.Write((*indexTx)(&h.tx), h.eventTerm(h.meta.Origin), unixMicro)
		h.tx.err = cmp.Or(h.tx.err, err)
	}
}

// shareSweep comes before the pulses of a tick.
func (g *Group) shareSweep(now time.Duration) {
	p := &g.sweep
	p.restTo, p.read = max(p.restTo, now-pulseInterval)+time.Duration(p.read)*rowTime, 0
	for _, c := range g.awake {
		if c.home != nil && now >= p.restTo {
			c.home.indexing.pace = p
		} else if c.home != nil {
			c.home.indexing.pace = nil
		}
	}
}

// indexEarlierRows takes a step of the sweep. The standby checks what that has read, since a row that it missed would be missed for good.
func (h *home) indexEarlierRows() {
	x := &h.indexing
	if x.finished || h.schema.Events == nil || x.pace == nil || x.pace.read >= sweepRows || x.cold.waits() || x.history.reads > 0 ||
		h.postponement.All || h.host.ClusterVersion() < version.V2 || !h.takesOwnEntry() || h.lacksDisk() {
		return
	}
	var step *event.Step
	var err error
	h.begin()
	warm := h.warmWork(&x.cold, func() { step, err = event.Sweep(sweptRows{&h.tx}, h.schema, sweepRows-x.pace.read) })
	if miss := historyMissIn(err); miss != nil {
		h.fetchFor(&x.history, miss, 1)
		warm = false
	}
	if warm && err != nil && !errors.Is(err, ErrMachine) {
		h.discard(err)
		return
	}
	x.pace.read += max(step.Read, leastSweepRows)
	x.finished, x.wasEmpty, h.tx.events.Swept = step.Finished, step.FoundEmpty(), step.Finished
	if warm && err != nil {
		h.host.Failed(h.id, err)
		x.finished = true // The next machine tries again.
	}
	if !step.Changes() {
		if reads := h.tx.end().Reads; x.wasEmpty {
			h.loaded = append(h.loaded, reads...) // The first event will rest on them.
		}
		return
	}
	x.cold.tries = 0
	err = step.Write((*indexTx)(&h.tx))
	h.tx.err = cmp.Or(h.tx.err, err)
	h.appendEntry()
	h.deferrable++
}

// sweptRows is an overlay in which a scan that fails counts as one of the rows before that.
type sweptRows struct{ *overlay }

func (o sweptRows) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	var last []byte
	s, err := o.summedScan(bytes.Clone(from), bytes.Clone(to), func(key, value []byte) bool {
		last = append(last[:0], key...)
		return visit(key, value)
	})
	if err != nil {
		s.to = append(last, 0)
	}
	if err == nil || last != nil {
		o.noteRead(s.key(), nil)
	}
	return err
}
