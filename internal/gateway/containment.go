package gateway

import (
	"bytes"
	"context"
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

// A request whose Parse runs away restarts its gateway, which then refuses it. Each gateway keeps its own list, for the life
// of its process: one that could bar a request everywhere would be worth stealing a gateway's key for.

const (
	// parseNotes is more than can be parsed at once, unless that many are overdue.
	parseNotes = 64
	// watchEvery is as seldom as a recursion allows, since waking is most of what an idle gateway costs.
	watchEvery = 250 * time.Millisecond
)

var errQuarantined = &problem{500, "quarantined", "this request, or others like it, hung or killed a process; it was not applied, and will not be until an operator has acted"}

// parseWatch is nil in a gateway that has no process of its own.
type parseWatch struct {
	watchdog watchdog.Watchdog
	// verdicts are those of the process's earlier lives, and bars follows from them.
	verdicts []quarantine.Verdict
	bars     *quarantine.Bars
	// taken marks the notes that are in use. Each has a cache line to itself.
	taken [parseNotes]struct {
		atomic.Bool
		_ [60]byte
	}
	// loops counts those that have been given a note to try first.
	loops atomic.Int32
}

func newParseWatch(n *node.Node) (*parseWatch, error) {
	board, err := watchdog.NewBoard(parseNotes)
	if err != nil {
		return nil, err
	}
	w := &parseWatch{watchdog: watchdog.Watchdog{Board: board, Every: watchEvery, MemoryBytes: node.MemoryBytes(), Describe: describeParse, Log: n.Log}}
	w.watchdog.Frame = "(*parseWatch).parse("
	w.verdicts, err = watchdog.Inherited()
	var list quarantine.List
	for _, v := range w.verdicts {
		list.Add(v, 0)
	}
	w.bars = quarantine.NewBars(list, nil)
	return w, err
}

// run starts the process again if a Parse runs away, and otherwise lasts until ctx ends.
func (w *parseWatch) run(ctx context.Context, n *node.Node) {
	culprits := w.watchdog.Run(ctx)
	if culprits == nil {
		return
	}
	w.watchdog.Explain(culprits)
	verdicts := slices.Clone(w.verdicts)
	for _, c := range culprits {
		verdicts = append(verdicts, c.Verdict)
	}
	n.FlushLog()
	watchdog.Restart(verdicts[max(len(verdicts)-quarantine.MaxCalls, 0):])
}

func (w *parseWatch) halted() bool { return w != nil && w.watchdog.Halted() }

// firstNote gives each loop another.
func (w *parseWatch) firstNote() int {
	if w == nil {
		return 0
	}
	return int(w.loops.Add(1))
}

// reported returns the latest verdicts for the members, who hear of no path that may name somebody of a confined region.
func (w *parseWatch) reported(t *cell.Topology, version cellgate.Version) []quarantine.Verdict {
	if w == nil || version < cellgate.V2 {
		return nil
	}
	latest := slices.Clone(w.verdicts[max(len(w.verdicts)-msg.MaxBarred, 0):])
	for i := 0; i < len(latest) && len(t.Regions) > 0; i++ {
		latest[i].Subject = ""
	}
	return latest
}

// parse calls the endpoint's Parse under a note, unless the request is barred.
func (w *parseWatch) parse(r *request, firstNote int) (c cellgate.Command) {
	if w == nil {
		return r.endpoint.Parse(r)
	}
	for tries := range parseNotes {
		if i := (firstNote + tries) % parseNotes; w.taken[i].CompareAndSwap(false, true) {
			note := w.watchdog.Board.Note(i)
			defer func() { note.End(); w.taken[i].Store(false) }()
			note.Goroutine = 0
			if len(r.text) > smallBodyBytes { // Only for these is it worth its cost, and only these wait for each other.
				note.Goroutine = watchdog.Goroutine()
			}
			note.Begin(0, quarantine.Parse, 0, r.appendIdentity(note.Body[:0]))
			if w.bars.Rule(0, quarantine.Parse, 0, note.Body[:note.Length], describeParse) == quarantine.Refuse {
				r.problem = errQuarantined
				return c
			}
			return r.endpoint.Parse(r)
		}
	}
	r.problem = errOverloaded
	return c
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

func describeParse(identity []byte) (operation, subject string) {
	name, rest, _ := bytes.Cut(identity, []byte("\n"))
	target, _, _ := bytes.Cut(rest, []byte("\n"))
	return string(name), string(target)
}
