package gateway

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/sys/watchdog"
)

// A request whose Parse or Render runs away restarts its gateway, which then refuses it. Each gateway keeps its own list, for the life
// of its process: one that could bar a request everywhere would be worth stealing a gateway's key for.

const (
	// callNotes is more than can be called at once, unless that many are overdue.
	callNotes = 64
	// watchEvery is as seldom as a recursion allows, since waking is most of what an idle gateway costs.
	watchEvery = 250 * time.Millisecond
)

var errQuarantined = &problem{500, "quarantined", "this request, or others like it, hung or killed a process; it was not applied, and will not be until an operator has acted"}

var errRenderBarred = errors.New("its Render is quarantined")

// callWatch is nil in a gateway that has no process of its own.
type callWatch struct {
	watchdog watchdog.Watchdog
	// verdicts are those of the process's earlier lives, and bars follows from them.
	verdicts []quarantine.Verdict
	bars     *quarantine.Bars
	// taken marks the notes that are in use. Each has a cache line to itself.
	taken [callNotes]struct {
		atomic.Bool
		_ [60]byte
	}
	// loops counts those that have been given a note to try first.
	loops atomic.Int32
}

func newCallWatch(n *node.Node, app cellgate.App) (*callWatch, error) {
	board, err := watchdog.NewBoard(callNotes)
	if err != nil {
		return nil, err
	}
	w := &callWatch{watchdog: watchdog.Watchdog{Board: board, Every: watchEvery, MemoryBytes: node.MemoryBytes(), Describe: describer(app), Log: n.Log}}
	w.watchdog.Frame = "(*callWatch).call"
	w.verdicts, err = watchdog.Inherited()
	var list quarantine.List
	for _, v := range w.verdicts {
		list.Add(v, 0)
	}
	w.bars = quarantine.NewBars(list, nil)
	return w, err
}

// run starts the process again if a call runs away, and otherwise lasts until serving ends. ctx ends when the gateway is told to stop.
func (w *callWatch) run(ctx, serving context.Context, n *node.Node) {
	culprits := w.watchdog.Run(serving)
	if culprits == nil {
		return
	}
	w.watchdog.Explain(culprits)
	verdicts := slices.Clone(w.verdicts)
	for _, c := range culprits {
		verdicts = append(verdicts, c.Verdict)
	}
	n.FlushLog()
	watchdog.Restart(ctx, verdicts[max(len(verdicts)-quarantine.MaxCalls, 0):])
}

func (w *callWatch) halted() bool { return w != nil && w.watchdog.Halted() }

// firstNote gives each loop another.
func (w *callWatch) firstNote() int {
	if w == nil {
		return 0
	}
	return int(w.loops.Add(1))
}

// reported returns the latest verdicts for the members, who hear of no path that may name somebody of a confined region.
func (w *callWatch) reported(t *cell.Topology, version cellgate.Version) []quarantine.Verdict {
	if w == nil || version < cellgate.V2 {
		return nil
	}
	latest := slices.Clone(w.verdicts[max(len(w.verdicts)-msg.MaxBarred, 0):])
	for i := 0; i < len(latest) && len(t.Regions) > 0; i++ {
		latest[i].Subject = ""
	}
	return latest
}

// callParse calls the endpoint's Parse under a note, unless the request is barred.
func (w *callWatch) callParse(r *request, firstNote int) (c cellgate.Command) {
	if w == nil {
		return r.endpoint.Parse(r)
	}
	i, note := w.take(firstNote)
	if note == nil {
		r.problem = errOverloaded
		return c
	}
	defer w.release(i)
	if len(r.text) > smallBodyBytes { // Only for these is it worth its cost, and only these wait for each other.
		note.Goroutine = watchdog.Goroutine()
	}
	if !w.begin(note, quarantine.Parse, r.appendIdentity(note.Body[:0])) {
		r.problem = errQuarantined
		return c
	}
	return r.endpoint.Parse(r)
}

// callRender does the same for Render. A call is known by its command, since the result may differ at each repeat.
func (w *callWatch) callRender(e *endpoint, buf []byte, reply cellgate.Reply, firstNote int) (cellgate.Response, error) {
	if i, note := w.take(firstNote); note != nil { // The store has acted, so a want of notes is no reason to refuse.
		defer w.release(i)
		if !w.begin(note, quarantine.Render, append(append(append(note.Body[:0], e.Name...), "\n\n"...), reply.Command...)) {
			return cellgate.Response{}, errRenderBarred
		}
	}
	return e.Render(buf, reply)
}

// take returns a free note, or nil.
func (w *callWatch) take(first int) (int, *quarantine.Note) {
	for tries := 0; w != nil && tries < callNotes; tries++ {
		if i := (first + tries) % callNotes; w.taken[i].CompareAndSwap(false, true) {
			note := w.watchdog.Board.Note(i)
			note.Goroutine = 0
			return i, note
		}
	}
	return 0, nil
}

// begin notes a call, and reports whether it may be made.
func (w *callWatch) begin(note *quarantine.Note, kind quarantine.Kind, identity []byte) bool {
	note.Begin(0, kind, 0, identity)
	return w.bars.Rule(0, kind, 0, note.Body[:note.Length], w.watchdog.Describe) == quarantine.Run
}

func (w *callWatch) release(i int) {
	w.watchdog.Board.Note(i).End()
	w.taken[i].Store(false)
}

// appendIdentity appends all that Parse can see: the endpoint's name, the target, the headers and the body. No line but the last has a line feed.
func (r *request) appendIdentity(b []byte) []byte {
	b = append(append(b, r.endpoint.Name...), '\n')
	b = append(append(b, r.target...), '\n')
	for s := range slots {
		if r.headers.present[s] && (s == slotKey || s >= ownSlots) {
			b = append(append(append(b, byte('a'+s)), r.headers.values[s]...), '\n')
		}
	}
	return append(append(b, '\n'), r.text...)
}

// describer names a Parse by its target, and a Render, which has none, by its command.
func describer(app cellgate.App) quarantine.Describer {
	ofCommand := quarantine.Guarded(app.Describe)
	return func(identity []byte) (operation, subject string) {
		name, rest, _ := bytes.Cut(identity, []byte("\n"))
		target, command, _ := bytes.Cut(rest, []byte("\n"))
		if len(target) == 0 {
			_, subject = ofCommand(command)
			return string(name), subject
		}
		return string(name), string(target)
	}
}
