package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A request's credit comes back by a Credit, a reply or a cancel, by several of them, or by none.
// What leaked would shrink its sender's window for good.
func TestAllCreditIsBackAtRest(t *testing.T) {
	limited := false
	for seed := range uint64(20) {
		r := &restRig{dice: rand.New(rand.NewPCG(seed, 0)), queue: Queue[*msg.Request]{Granted: true}}
		for range 5000 {
			r.step()
			limited = limited || r.window.Limited(r.now)
		}
		// A request that has had its reply holds nothing, without waiting for its time to run out.
		for _, id := range r.unanswered {
			r.window.Return(r.now, id)
		}
		w, g := &r.window, &r.granter
		if w.Open(r.now, 1); w.all.out != 0 || w.free != 0 || len(w.flights) != 0 {
			t.Errorf("seed %d: the window counts %v charged and %v free, of %d flights", seed, w.all.out, w.free, len(w.flights))
		}
		for id, c := range w.cells {
			if c.out != 0 || c.requests != 0 {
				t.Errorf("seed %d: cell %d is charged %v for %v requests", seed, id, c.out, c.requests)
			}
		}
		for end := r.now + 2*senderLife; r.now < end; r.now += Step {
			r.sweep()
			g.Tick(r.now)
		}
		if r.queue.Len() != 0 || len(g.owed)+len(g.senders)+len(g.cells) != 0 || g.Status().Held != 0 {
			t.Errorf("seed %d: %d requests are queued; the granter owes %d, knows %d senders and %d cells, and shows %+v",
				seed, r.queue.Len(), len(g.owed), len(g.senders), len(g.cells), g.Status())
		}
	}
	if !limited {
		t.Error("no run came to a limit")
	}
}

// restRig is a sender and a store that is too slow for it, with a link between that loses messages.
type restRig struct {
	dice       *rand.Rand
	now        time.Duration
	window     Window
	queue      Queue[*msg.Request]
	granter    Granter
	lastID     uint64
	unanswered []uint64
}

func (r *restRig) step() {
	from := msg.To(cell.FirstGuest)
	switch roll := r.dice.IntN(100); {
	case roll < 40:
		r.lastID++
		req := &msg.Request{ID: r.lastID, Cell: cell.ID(r.dice.IntN(4)), Cost: r.dice.Uint32N(2 * maxCost), Write: r.dice.IntN(2) == 0}
		if !r.window.Open(r.now, 1) || !r.window.OpenFor(r.now, req.Cell) {
			return
		}
		r.window.Send(r.now, req)
		if r.unanswered = append(r.unanswered, req.ID); r.dice.IntN(8) > 0 {
			r.granter.Arrived(r.now, from, req)
			r.queue.Push(r.now, req.Cell, req.Cost, time.Second, 0, req)
		}
	case roll < 55:
		if req, left, ok := r.queue.Pop(r.now, nil); ok {
			r.granter.Took(r.now, from, req, left)
		}
	case roll < 60 && len(r.unanswered) > 0:
		i := r.dice.IntN(len(r.unanswered))
		if r.dice.IntN(2) == 0 {
			r.window.Cancel(r.unanswered[i])
		} else {
			r.window.Return(r.now, r.unanswered[i])
		}
		r.unanswered = slices.Delete(r.unanswered, i, i+1)
	default:
		r.now += time.Duration(r.dice.IntN(10)) * time.Millisecond
		r.sweep()
	}
}

func (r *restRig) sweep() {
	r.queue.Sweep(r.now, func(_ *msg.Request, _ time.Duration, overdue bool) bool { return overdue })
	r.granter.Swept(&r.queue)
	r.granter.Flush(r.now, func(_ msg.Addr, m msg.Message) {
		if r.dice.IntN(8) > 0 {
			r.window.Hear(r.now, m.(*msg.Credit))
		}
	})
}
