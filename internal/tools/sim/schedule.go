package sim

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// event is a message for a node, or a call. A call for a node belongs to one
// life of its process, and waits while that is paused.
type event struct {
	node *node
	life int
	call func()

	from msg.Addr
	m    msg.Message
	// hop is the node that sent or relayed the message, with its greeting then. An event with no message has only that.
	hop      *node
	greeting incarnation.Greeting
	// onward has the nodes to which the message is still to be passed, in turn.
	onward []*node
}

// schedule is the true clock, and the events to come. Its heap holds small keys
// and no pointers, since most of a run's time is spent sifting it.
type schedule struct {
	now    time.Duration
	heap   []key
	events []event
	free   []int32
	added  uint32
}

type key struct {
	at    time.Duration
	order uint32
	slot  int32
}

func (k key) before(o key) bool { return k.at < o.at || k.at == o.at && k.order < o.order }

func (s *schedule) add(at time.Duration, e event) {
	s.added++
	k := key{at, s.added, int32(len(s.events))}
	if n := len(s.free) - 1; n >= 0 {
		k.slot, s.free = s.free[n], s.free[:n]
		s.events[k.slot] = e
	} else {
		s.events = append(s.events, e)
	}
	s.heap = append(s.heap, k)
	i := len(s.heap) - 1
	for ; i > 0 && k.before(s.heap[(i-1)/2]); i = (i - 1) / 2 {
		s.heap[i] = s.heap[(i-1)/2]
	}
	s.heap[i] = k
}

// next advances the clock to the first event, and removes it.
func (s *schedule) next() event {
	first, n := s.heap[0], len(s.heap)-1
	last, i := s.heap[n], 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && s.heap[child+1].before(s.heap[child]) {
			child++
		}
		if last.before(s.heap[child]) {
			break
		}
		s.heap[i] = s.heap[child]
	}
	s.heap[i] = last
	s.now, s.heap, s.free = first.at, s.heap[:n], append(s.free, first.slot)
	return s.events[first.slot]
}

// after makes a call from outside any process.
func (s *schedule) after(d time.Duration, call func()) { s.add(s.now+d, event{call: call}) }

// repeat calls step at random gaps of up to gap, for as long as it returns true.
func (w *world) repeat(gap time.Duration, step func() bool) {
	w.after(w.upTo(gap), func() {
		if step() {
			w.repeat(gap, step)
		}
	})
}

func (w *world) runFor(d time.Duration) {
	const prime = 1099511628211
	end := w.now + d
	for len(w.heap) > 0 && w.heap[0].at <= end {
		if e := w.next(); e.node == nil {
			e.call()
		} else {
			w.result.Digest = (w.result.Digest ^ uint64(w.now) ^ uint64(e.node.ID)<<40) * prime
			e.node.take(e)
		}
	}
	w.now = end
}
