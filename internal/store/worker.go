package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/clock"
	"github.com/ferrowise/cellgate/internal/kv"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/replica"
	"github.com/ferrowise/cellgate/internal/storage/state"
)

// worker is one goroutine that drives a share of the store's copies, and is
// their replica.Host.
type worker struct {
	*store
	inbox inbox
	// chores come from the disk and from backfill, and run on the worker.
	chores chan func(now time.Duration)
	wake   chan struct{}
	// busySince is when the present batch was taken, or zero when idle.
	busySince atomic.Int64

	// Used only by run.
	group *replica.Group
}

func newWorker(s *store) *worker {
	return &worker{store: s, chores: make(chan func(time.Duration), 2*cell.Count), wake: make(chan struct{}, 1)}
}

func (w *worker) poke() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// do queues a chore. Those who send them repeat them, so one may be dropped.
func (w *worker) do(chore func(now time.Duration)) {
	select {
	case w.chores <- chore:
		w.poke()
	default:
	}
}

// run is the loop that package replica asks of a driver.
func (w *worker) run(ctx context.Context) {
	var batch []arrival
	var synced uint64
	for requests := batchRequests; ctx.Err() == nil; {
		var more bool
		batch, more = w.inbox.take(batch[:0], requests)
		now := clock.Now()
		w.busySince.Store(int64(now))

		if ticket := w.synced.Load(); ticket != synced {
			synced = ticket
			w.group.Synced(now, replica.Ticket(ticket))
		}
		for len(w.chores) > 0 {
			(<-w.chores)(now)
		}
		for _, a := range batch {
			w.step(now, a)
		}
		clear(batch)
		w.group.Tick(now)
		more = w.group.Flush(now) || more
		w.spokesman.sendNews()

		w.busySince.Store(0)
		if len(batch) >= requests {
			requests = resize(requests, clock.Now()-now)
		}
		if !more {
			<-w.wake // at the next tick, if not before
		}
	}
}

func (w *worker) step(now time.Duration, a arrival) {
	if r, ok := a.m.(*msg.Request); ok && !w.shedder.admit(r, now-a.at) {
		w.Send(a.from, &msg.Reply{ID: r.ID, Cell: r.Cell, Status: msg.Overloaded})
		return
	}
	w.group.Step(now, a.from, a.m)
}

// Send implements replica.Host.
func (w *worker) Send(to msg.Addr, m msg.Message) { w.send(to, m) }

// Learned implements replica.Host.
func (w *worker) Learned(r cell.Record) {
	w.spokesman.learned(r)
	// A home's accounts are kept in memory, and a standby's in case it takes
	// over. Only a home's are worth loading while the cell is moving.
	switch states := w.engine.States(); {
	case r.Home.Store == w.self.Store:
		states.Expect(r.Cell, state.ReadNow)
	case r.State != cell.Serving:
	case r.Standby.Store == w.self.Store:
		states.Expect(r.Cell, state.ReadLater)
	default:
		states.Expect(r.Cell, state.Unread)
	}
}

// Report implements replica.Host.
func (w *worker) Report(r msg.Report) { w.spokesman.report(r) }

// Route implements replica.Host.
func (w *worker) Route(id cell.ID) cell.Route { return w.spokesman.route(id) }

// OpenMachine implements replica.Host.
func (w *worker) OpenMachine(id cell.ID, state kv.Reader) (replica.Machine, error) {
	return openMachine(id, state, w.node.Log)
}

// Fetch implements replica.Host.
func (w *worker) Fetch(id cell.ID, from cell.NodeID, least cell.Position, urgent bool) {
	w.backfill.Want(id, from, least, urgent)
}

// Damaged implements replica.Host.
func (w *worker) Damaged(id cell.ID, cause error) cell.BootID {
	if errors.Is(cause, replica.ErrMachine) {
		w.node.Log.Error("standing down as home, with the copy kept", "cell", id, "cause", cause)
		return newBootID()
	}
	w.node.Log.Error("copy set aside, to be refilled from another", "cell", id, "cause", cause)
	w.metrics.discarded.Inc()
	return newBootID()
}

// UnixMicro implements replica.Host.
func (w *worker) UnixMicro() int64 { return time.Now().UnixMicro() }

// newBootID draws from the runtime's generator, which the system seeds.
func newBootID() cell.BootID { return cell.BootID(rand.Uint64() | 1) }
