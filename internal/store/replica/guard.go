package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/kv"
)

// errPanicked is the error of a call in which the application panicked.
var errPanicked = fmt.Errorf("%w: the application panicked", ErrMachine)

// guard stands between a home and the application's machine. It turns a panic into errPanicked, and copies
// the bytes that the home will keep. A query's result is seldom kept, and is valid only until the next call.
//
// It has the methods of every optional interface. The home calls only those that the application has.
type guard struct {
	owner *Copy
	// home is nil if the machine only runs a standby's queries.
	home      *home
	machine   Machine
	timed     cellgate.TimedMachine
	preloader cellgate.Preloader
	undoer    cellgate.Undoer
	stream    cellgate.StreamingOutbox
	lanes     cellgate.LanedOutbox
	counted   cellgate.CountedOutbox
	repeats   cellgate.RepeatAware
	atStandby cellgate.StandbyReader
	state     appState
	// spoilt says that a write or its dry run has panicked, so that the machine's memory may be half changed.
	spoilt bool
	// cells gathers destinations, through noteCell, so that the home's work on them runs outside the guard.
	cells    []cell.ID
	noteCell func(cell.ID)
}

// openGuarded opens the application's machine on a state: for a home, that at the end of the log.
func (c *Copy) openGuarded(state kv.Reader) (g *guard, err error) {
	g = &guard{owner: c, home: c.home}
	g.noteCell = func(to cell.ID) { g.cells = append(g.cells, to) }
	kind := quarantine.Open
	if c.home == nil {
		kind = quarantine.OpenForReads
	}
	if err := g.mayBegin(kind, 0, nil); err != nil {
		return g, err
	}
	defer g.catch(&err, false)
	g.machine, err = c.host.OpenMachine(c.id, g.state.reading(state))
	g.timed, _ = g.machine.(cellgate.TimedMachine)
	g.preloader, _ = unwrap(g.machine).(cellgate.Preloader)
	if u, ok := unwrap(g.machine).(cellgate.Undoer); ok && err == nil && u.Undoes(unwrap(g.machine)) {
		g.undoer = u
	}
	g.stream, _ = unwrap(g.machine).(cellgate.StreamingOutbox)
	g.lanes, _ = unwrap(g.machine).(cellgate.LanedOutbox)
	g.counted, _ = unwrap(g.machine).(cellgate.CountedOutbox)
	g.repeats, _ = unwrap(g.machine).(cellgate.RepeatAware)
	if aware, ok := unwrap(g.machine).(cellgate.ForceAware); ok && err == nil && c.home != nil && (c.record.Forced != 0 || c.home.meta.LostAfter != 0) {
		aware.Forced()
	}
	if err == nil {
		g.atStandby, _ = unwrap(g.machine).(cellgate.StandbyReader)
	}
	return g, g.plain(err)
}

// catch is deferred by each call. A panic of the store's own, beneath the application, still stops the store.
func (g *guard) catch(err *error, writes bool) {
	if g.state.note.InStore() {
		return
	}
	g.state.note.End()
	cause := recover()
	if cause == nil {
		return
	}
	if g.state.futile <= maxFutileSteps && historyMissIn(g.state.failure) == nil { // Or the panic is no fault of the application's.
		g.owner.host.Panicked(g.owner.id, cause)
	}
	g.spoilt = g.spoilt || writes
	if err != nil {
		*err = errPanicked
		if g.state.failure != nil { // That may be why it panicked, and it says more about this copy.
			*err = g.state.failure
		}
	}
}

// plain replaces an application's error, whose methods may panic, while the guard still stands.
// Only an error that the state gave it can count against the copy.
func (g *guard) plain(err error) error {
	switch {
	case historyMissIn(g.state.failure) != nil: // Whatever it has made of that must not stand [miss-fails-call].
		return g.state.failure
	case err == nil:
		return nil
	case g.state.failure != nil:
		return &plainError{err.Error(), []error{g.state.failure}}
	case errors.Is(err, kv.ErrMissing):
		return &plainError{err.Error(), []error{ErrMachine, kv.ErrMissing}}
	}
	if timers, ok := errors.AsType[cellgate.Unfired](err); ok {
		timers = slices.Clone(timers)
		for i := range timers {
			timers[i].Name = bytes.Clone(timers[i].Name)
		}
		return &plainError{err.Error(), []error{ErrMachine, timers}}
	}
	return &plainError{err.Error(), []error{ErrMachine}}
}

// plainError has the words of an application's error, and the causes that a home tells apart.
type plainError struct {
	text   string
	causes []error
}

func (e *plainError) Error() string   { return e.text }
func (e *plainError) Unwrap() []error { return e.causes }

func (g *guard) Execute(tx kv.Tx, at Stamp, command []byte) (_ []byte, err error) {
	g.begin(quarantine.Write, 0, command)
	defer g.catch(&err, true)
	result, err := g.machine.Execute(g.state.writing(tx), at, command)
	return bytes.Clone(result), g.plain(err)
}

func (g *guard) Receive(tx kv.Tx, at Stamp, from cell.ID, batch []byte) (_ []byte, err error) {
	g.begin(quarantine.Receive, uint64(from), nil)
	defer g.catch(&err, true)
	ack, err := g.machine.Receive(g.state.writing(tx), at, from, batch)
	return bytes.Clone(ack), g.plain(err)
}

func (g *guard) Settle(tx kv.Tx, at Stamp, from cell.ID, ack []byte) (err error) {
	g.begin(quarantine.Settle, uint64(from), nil)
	defer g.catch(&err, true)
	err = g.machine.Settle(g.state.writing(tx), at, from, ack)
	if err == nil && g.repeats != nil && g.repeats.RepeatsMustRun() {
		g.home.recent.forget()
	}
	return g.plain(err)
}

func (g *guard) Fire(tx kv.Tx, at Stamp, due time.Duration, name []byte) (err error) {
	g.begin(quarantine.Timer, uint64(due), name)
	defer g.catch(&err, true)
	return g.plain(g.timed.Fire(g.state.writing(tx), at, due, bytes.Clone(name)))
}

func (g *guard) Query(state kv.Reader, query []byte) (_ []byte, err error) {
	if err := g.mayBegin(quarantine.Read, 0, query); err != nil {
		return nil, err
	}
	defer g.catch(&err, false)
	result, err := g.machine.Query(g.state.reading(state), query)
	return result, g.plain(err)
}

func (g *guard) QueryAt(state kv.Reader, age time.Duration, query []byte) (_ []byte, err error) {
	if err := g.mayBegin(quarantine.Read, 0, query); err != nil {
		return nil, err
	}
	defer g.catch(&err, false)
	result, err := g.timed.QueryAt(g.state.reading(state), age, query)
	return result, g.plain(err)
}

func (g *guard) QueryAtStandby(state kv.Reader, query []byte) (_ []byte, err error) {
	if err := g.mayBegin(quarantine.Read, 0, query); err != nil {
		return nil, err
	}
	defer g.catch(&err, false)
	result, err := g.atStandby.QueryAtStandby(g.state.reading(state), query)
	return result, g.plain(err)
}

func (g *guard) Preload(tx kv.Tx, at Stamp, command []byte) {
	g.begin(quarantine.Write, 0, command)
	defer g.catch(nil, true)
	g.preloader.Preload(g.state.writing(tx), at, command)
}

func (g *guard) PreloadBatch(tx kv.Tx, at Stamp, from cell.ID, batch []byte) {
	g.begin(quarantine.Receive, uint64(from), nil)
	defer g.catch(nil, true)
	g.preloader.PreloadBatch(g.state.writing(tx), at, from, batch)
}

func (g *guard) PreloadAck(tx kv.Tx, at Stamp, from cell.ID, ack []byte) {
	g.begin(quarantine.Settle, uint64(from), nil)
	defer g.catch(nil, true)
	g.preloader.PreloadAck(g.state.writing(tx), at, from, ack)
}

func (g *guard) PreloadTimer(tx kv.Tx, at Stamp, due time.Duration, name []byte) {
	if g.mayBegin(quarantine.Timer, uint64(due), name) != nil {
		return
	}
	defer g.catch(nil, true)
	g.preloader.PreloadTimer(g.state.writing(tx), at, due, name)
}

func (g *guard) OutboxBatch(state kv.Reader, to cell.ID, applied cell.Position, maxRead int) (_ []byte, _ int, err error) {
	if g.mayBegin(quarantine.Send, 0, nil) != nil {
		return nil, 0, nil
	}
	defer g.catch(&err, false)
	batch, read, err := g.machine.OutboxBatch(g.state.reading(state), to, applied, maxRead)
	return bytes.Clone(batch), read, g.plain(err)
}

func (g *guard) NextBatch(to cell.ID, after, applied cell.Position) []byte {
	if g.mayBegin(quarantine.Send, 0, nil) != nil {
		return nil
	}
	defer g.catch(nil, false)
	return bytes.Clone(g.stream.NextBatch(to, after, applied))
}

func (g *guard) Pending() int {
	if g.mayBegin(quarantine.Send, 0, nil) != nil {
		return 0
	}
	defer g.catch(nil, false)
	return g.machine.Pending()
}

// pendingFor counts the messages for some cells, or none if the application cannot.
func (g *guard) pendingFor(cells ...cell.ID) (n int) {
	if g.counted == nil || g.mayBegin(quarantine.Send, 0, nil) != nil {
		return 0
	}
	defer g.catch(nil, false)
	for _, to := range cells {
		n += g.counted.PendingFor(to)
	}
	return n
}

func (g *guard) Destinations(applied cell.Position, visit func(cell.ID)) {
	for _, to := range g.listCells(func() { g.machine.Destinations(applied, g.noteCell) }) {
		visit(to)
	}
}

func (g *guard) NewDestinations(after, applied cell.Position, visit func(cell.ID)) {
	for _, to := range g.listCells(func() { g.stream.NewDestinations(after, applied, g.noteCell) }) {
		visit(to)
	}
}

// listCells returns the cells that list gives to noteCell. They are valid until its next call.
func (g *guard) listCells(list func()) []cell.ID {
	if g.mayBegin(quarantine.Send, 0, nil) != nil {
		return nil
	}
	defer g.catch(nil, false)
	g.cells = g.cells[:0]
	list()
	return g.cells
}

// dryRunPanicked reports whether one has, or a call that was taken back, and then opens the machine again. The new one is
// not asked to preload, so that the write can run. An open exchange is kept, since a dry run adds nothing to it.
func (h *home) dryRunPanicked() bool {
	if g, ok := h.preloader.(*guard); !ok || !g.spoilt {
		return false
	}
	h.endExchange()
	h.undoEntry()
	h.preloader = nil
	return true
}
